# A stopped service kept the app that had been started early

**How it showed.** Twenty seconds after `stop`, a replica still had a process of the app.

**Found by.** An independent test of releases at 60fc4d91.

**Cause.** A standby kept its container until the leader asked for another, or the lease of 150 s ended.

**Fix.** A standby closes its container once its own copy shows that the release has failed or been superseded, and makes none for a stopped one. It costs nothing.

**Test.** The end of `TestAnEarlyAppWaitsForLongerThanAnyStartMayTake`.
