# A job ran for a time at which its service was stopped

**Found by** an independent test of releases at 60fc4d91.

**Seen:** it ran after eleven changes of secrets had followed the start.

**Cause:** the history had forgotten the stop, but kept an older release to roll back to, and the schedule took that for the next before.

**Fix:** it looks back only over releases with none forgotten in between.

**Cost:** none.

**Test:** `TestAStopStillCountsOnceTheHistoryHasForgottenIt`.
