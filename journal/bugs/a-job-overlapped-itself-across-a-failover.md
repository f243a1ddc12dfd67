# A job could overlap itself across a failover, or repeat a time after a restore

**Found by** the project's own review, as a known issue.

**Seen:** by reading, a run at a paused or cut-off primary went on beside the next primary's. After a restore, a slow clock ran a time again.

**Cause:** only the old node ended its run. Only the new primary's own clock said which lost claims there could have been.

**Fix:** a run has a lease of ten seconds, which each confirmation of the primary renews. The command's reaper enforces it, since that runs on if the node is paused. A primary that finds another's run unfinished waits eleven seconds before that job's next. A primary whose clock is behind all the other members' begins an epoch by theirs. To follow the fastest clock would let one bad machine skip an hour of jobs.

**Cost:** a confirmation each second while a job runs, and a new call between nodes. A node that stalls for ten seconds loses its runs, even with no failover. A lost primary whose clock was fast can still have a time repeated.

**Test:** `TestACommandEndsWithItsLeaseThoughTheNodeDoesNothing`, `TestOnlyAConfirmedPrimaryRenewsAJobsLease`, `TestTheNextPrimaryWaitsOutTheLeaseOfAnUnfinishedRun`, `TestASlowClockRepeatsNoTimeWhoseClaimWasLost`.
