# A recovery forgot `placement pin` and `pause`, and that a write had been running

**How it showed.** After `recover`, `plan` said "automatic" where it had said "pinned". And if the last version had been cut in the middle of a write, a backup or an export
that was taken before the app had started again held that half, and did not say so. By reading, a reader could have been given that version too.

**Found by.** A tester of the operator's tools, on real processes. The half of a write was the tester's suspicion, and was then shown on real processes.

**Cause.** The copy was founded as a new service's is: with nothing for the planner, and as a version at which no write was running.

**Fix.** It keeps what it knew, and drops only the old group's plan. So backups and readers wait for the first cut after the app has started, as they do after a failover.
If the app does not undo the half as it starts, that stays, as after `kill -9`, and its write is in doubt.

**Cost.** That wait. A pin to a site that is lost for good stays until it is lifted.

**Tests.** `TestARecoveryKeepsTheOrdersToThePlanner`, `TestARecoveredCopyStillKnowsThatAWriteWasRunning`.
