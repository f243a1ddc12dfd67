# `check` did not try three things that a spec vouches for

**Found by** reading the spec's keys beside the questions of `check`, at 0b975d79.

**Seen:** `early_start` was always untested, and a wrong `idempotency.caller` passed. A `GET` that spends a voucher got only a warning if it also opened the store.

**Cause:** the first two had no trial. The third changes the same file in both ways.

**Fix:** the app is started on a real standby, and its load is held. Each sample is sent without each credential that the list lacks.
A read fails if its response changes for good after its first run, and one that opens the store is untested until `health` does that.

**Cost:** `early_start` adds 15 s and a few starts. No wait covers every timer, so its best result is a warning.

**Tests:** `TestAnEarlyStartIsTried`, `TestOnlyWhatWasShownIsPassedOrOffered`.
