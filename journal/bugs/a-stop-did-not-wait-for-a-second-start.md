# A planned stop did not wait for a start that followed a crash

**How it showed.** An app loads and removes its saved sessions as it starts. After one failed run, a move stopped it in mid-start, and the sessions were gone.

**Found by.** An independent test of the known issues at 60fc4d91.

**Cause.** Any failure switched the wait off. Separately, by reading, a stopping voter believed for its whole drain that a peer would stay.

**Fix.** A start that is under way is waited for once, unless the one before it used up its time. A voter asks its peers again when it is ready to leave.

**Tests.** `TestAPlannedStopWaitsForAStartThatFollowsACrash`, `TestANodeThatHasSinceBegunToStopNoLongerCountsAsStaying`.

**Cost.** A node's stop takes one more round trip. A start after one that hung, or beyond a shutdown's minute, is still cut short.
