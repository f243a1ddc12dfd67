# `check` missed a `GET` that changes a file once

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it made a voucher's link a read, so a retry got 410.

**Cause:** reads were watched only after the primary had run them.

**Fix:** each is watched in a fresh process, before any write and after each. An idle process on the same files rules out background work. `GET /` is offered only if reads were seen to change nothing.

**Cost:** at least one more start in each trial.

**Test:** `TestOnlyWhatWasShownIsPassedOrOffered`.
