# A drain, or a move off an ailing node, killed a running command or job

**Found by** the project's own review, as a known issue.

**Seen:** `exec` exited 125 as soon as its node was drained.

**Cause:** only a handover that the plan named waited.

**Fix:** a drain waits too, and keeps other jobs from beginning only in its first minute. A primary does not leave an ailing node while it runs one.

**Cost:** a job that never ends holds up the drain, or keeps clients on a slow node, until `move --force`.

**Test:** `TestAMoveWaitsForACommand`. None covers the ailing node.
