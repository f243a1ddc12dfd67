# A job's time was skipped in a failover

**Found by** an independent test of releases at 60fc4d91.

**Seen:** the replica of a sleeping service had been restarted. The primary lost power just before a job's time, and the job did not run.

**Cause:** a member that resumes without a leader commits a restart when it is next elected. That begins an epoch, which gives up all earlier times. We first blamed the lack of a committed epoch. Committing one changed nothing, and was taken out.

**Fix:** such an epoch gives up only the times before its last cause, which is when the member resumed.

**Cost:** none.

**Test:** `TestAFirstTimeThatAFailoverMissesRunsThoughTheNextLeaderHasJustRestarted`.
