# `check` passed a wrong `static` route or `keep_alive`

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it exited 0, and the service then gave stale reads and mixed responses.

**Cause:** those keys had offers, but no questions.

**Fix:** each has a required question whenever the spec has it. `early_start` is reported as untested.

**Cost:** a static route needs a sample, and a spec with `early_start` never passes.

**Test:** `TestOnlyWhatWasShownIsPassedOrOffered`.
