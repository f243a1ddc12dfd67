# A queued write ran twice after its service's members were restored

**How it showed.** All of a service's members were restored from snapshots that were older than keys are kept, and the catalog was not. A write was then queued.
One holder delivered it, and another, which had been paused until the key was forgotten, delivered it again. It ran both times.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Gateways date writes by the ledger's age in the catalog, which only grows. The ledger's own age had gone back, so each new write seemed later than all that it had forgotten (I13).

**Fix.** A ledger that hears of an age beyond its own, from the catalog or a delivery, adds the difference to every age in its header. That commits with its next record, and before it forgets anything more.
To lower the catalog's would not do, since holders and cut-off gateways keep the old date. To raise the age alone would forget keys early.

**Cost.** No format changes. A write that was dated before the snapshot counts as having waited through the lost history too, and may be listed as expired.
A primary of 5eba9b2 makes up nothing.

**What remains.** If the primary's node never had the lost age either, a key that runs unqueued and is forgotten before the node hears of that age can run again, by a retry that a gateway which had it has queued.
The primary cannot tell that retry from a new write with the same date. This was found by reading, and no fix has been tried.

**Tests.** `TestAWriteWithALostHistorysDateRunsOnce`, `TestALedgerThatHasGoneBackMakesUpTheAgeInTheCatalog` and `TestALedgerThatMakesUpALostAgeForgetsNothingEarly`.
`TestARetryWithALostDateThatThePrimaryNeverKnewDoesNotRunAgain` is expected to fail.
