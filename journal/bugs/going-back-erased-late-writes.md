# A node that went back erased the writes that it took after a deletion

**How it showed.** A holder that went back to eb61d048, before it heard of a `delete` or after it had quarantined its writes, erased them. Under a primary of that release, queued writes could also expire at once.

**Found by.** An independent test of the operator's tools at 60fc4d91.

**Cause.** eb61d048 knows no quarantine for queued writes, and gives stamps only through the catalog.

**Fix.** No node can run it beside this release, or go back to it. 60fc4d91 keeps such writes, and no stamp comes from the catalog any more.

**Tests.** `TestQueuedWritesAfterADeletionInMidUpgradeAreKeptWhicheverProgramHearsOfIt`, `TestQueuedWritesCrossAnUpgradeInEachDirection`.

**Cost.** A cluster on eb61d048 needs a full stop.
