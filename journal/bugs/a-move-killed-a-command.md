# A move killed a running command or job

**Found by** an independent test of moves under load at 60fc4d91.

**Seen:** the planner moved a primary under a migration, with 4 of 40 records converted. `move` killed a job and exited 0.

**Cause:** the planner knew only of jobs, and asked only when it made its plan.

**Fix:** it counts commands too. The handover of any move that is not forced waits for both, puts off new jobs, and looks again once the primary is drained. After a minute the plan is abandoned.

**Cost:** `move` can take a minute longer, or fail. A drain and a move off an ailing node still do not wait.

**Test:** `TestAMoveWaitsForACommand`.
