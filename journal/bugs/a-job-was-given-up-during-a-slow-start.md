# A job's time was given up during a slow start

**How it showed.** The app crashed once just before the time, and took 40 s to start. The run was recorded as `not-started`.

**Found by.** An independent test of releases at 60fc4d91.

**Cause.** A job waited for a primary's first start, and for any later one only 30 s.

**Fix.** It waits until the next start succeeds or fails.

**Tests.** `TestAJobWaitsForASlowStartAfterACrash`.

**Cost.** None.
