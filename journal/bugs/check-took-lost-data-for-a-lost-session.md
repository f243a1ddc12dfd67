# `check` took lost data for a lost session

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it exited 0 for an app that saves late, and for one whose accounts were outside `state`.

**Cause:** an excused read left no mark on the question, and files were noted only after the `once` samples.

**Fix:** an excused read leaves the question untested, `once` samples count as writes, and every warning is printed.

**Cost:** an app whose sessions are outside `state` no longer passes with a sample behind its login.

**Test:** `TestOnlyWhatWasShownIsPassedOrOffered` and `TestRecoveryThatShowsRulesOutReadersAndNothingElse`.
