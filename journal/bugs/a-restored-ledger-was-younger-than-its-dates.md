# A queued write ran twice after its service's members were restored

**How it showed.** All of a service's members were restored from snapshots that were older than keys are kept, and the catalog was not. A write was then queued.
One holder delivered it, and another, which had been paused until the key was forgotten, delivered it again. It ran both times.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Gateways date writes by the ledger's age in the catalog, which only grows. The ledger's own age had gone back, so each new write seemed later than all that it had forgotten (I13).

**Fix.** A ledger that hears of an age beyond its own, from the catalog or a delivery, adds at least the difference to every age in its header. That commits with its next record, and before it forgets anything more.
To lower the catalog's would not do, since holders and cut-off gateways keep the old date. To raise the age alone would forget keys early.

**Cost.** No format changes. A write that was dated before the snapshot counts as having waited through the lost history too, and may be listed as expired.
A primary of 5eba9b2 makes up nothing.

**If the ledger hears late.** Neither the catalog nor the primary's node may have the lost age. A key then ran, and was forgotten, while its retry waited with that date. To make up only the difference left the date looking fresh, so the retry ran again. This was found by reading.

The ledger now puts its ages forward until the lost date is too early for any key that it has forgotten, or will forget. A write with that date is then refused as too late, once the new ages have committed.
Its holder asks the nodes' clocks for a true date, by which a write that is really new runs, and the old retry expires.

That also holds after an ordinary restore, since the ledger cannot tell for how long it has run since. So a write with a lost date needs a second delivery, and a machine that can date it. It expires if there is none, or once it has waited for its lifetime.

**What remains.** If the ledger has passed the lost age by itself before it hears of it, the retry looks just like a write that was accepted at that age of the present history. So does one with a later lost age than the first that it heard of, if the leap went past it.
No comparison of ages can tell them apart.

**An attempt with dates that name their history.** The ledger kept a file of its histories, each with the age at which it began, and a primary added to it after a restart of its group. A date of an earlier history counted for no more
than the age at which the next began, and one of an unknown history for nothing. This was built in the ledger and the primary alone, and the trial's test supplied the names.
It worked there: the retry was refused as too late, also after a failover, and a new write with the same age in the present history ran.

The retry still ran again if its date had no name, as none from 5eba9b2 has, or if the group had gone back without a restart. And a ledger with that file was refused as corrupt by the check that a restore makes, which 5eba9b2 makes too.
It was not kept, because the rest changes the catalog's record, the queue's log, the protocol and backups, each with a path for upgrades, and none of that was built. It is still the fix to try.

**Tests.** `TestAWriteWithALostHistorysDateRunsOnce`, `TestALedgerThatHasGoneBackMakesUpTheAgeInTheCatalog`, `TestALedgerThatMakesUpALostAgeForgetsNothingEarly`,
`TestARetryWithALostDateThatThePrimaryNeverKnewDoesNotRunAgain` and `TestALostDateCoversNoKeyThatHasRunSince`.
`TestARetryWithALostDateThatTheLedgerHasPassedDoesNotRunAgain` is expected to fail.
