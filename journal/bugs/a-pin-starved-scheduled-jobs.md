# A pin that waited for a command kept scheduled jobs from running

**Found by** an independent review of the fixes to releases.

**Seen:** with an `exec` open and the primary pinned to another site, a job ran for 13 of its 28 times.

**Cause:** a move puts off new jobs while it waits. It gave up after a minute, but the planner began it again a minute later, without end.

**Fix:** the planner begins no move for a pin while a command or a job is running, as with its other moves.

**Cost:** jobs that always overlap keep a pin from taking effect. `driftwell move` still gets through.

**Test:** `TestAPinWaitsForAScheduledJob`.
