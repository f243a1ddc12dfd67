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

**If the ledger has passed the lost age by itself** before it hears of it, the retry looks just like a write that was accepted at that age of the present history. No comparison of ages can tell them apart.

So dates now name their history. Every eighth of a write's lifetime the ledger commits a milestone: its age, with a random name. A date has the last milestone's name, and counts for no more than that milestone's age.
One with an unknown name counts for no more than the age at which names began. A ledger that has a milestone passed it before anybody knew the name, so this holds whether or not a restore is noticed.

The name is the date's last seven digits, which are below 10 ms. So the catalog, the queue's log and the protocol carry it as they are. A holder that dates a write by clocks gives it the name in the primary's refusal,
and takes nothing from the write's own date. A first trial had named histories at restarts of the group, in a field of their own. That missed a restore without a restart, and changed four formats.

A recovery lets a write's date be replaced by the recovered age, which would have given a lost date a good name. So that age is not told if the group has ever had a restart. Dates then [count by their names](a-recovery-made-queued-writes-expire.md).

**Cost of the names.** Each ledger has one more file, of up to 512 bytes. It is written only once every node is upgraded, and is left out of backups, so 5eba9b2 never sees it.
A date by clocks is up to 10 ms earlier, and a write that is too late may be delivered once more. A lost date has the name of one of the 63 milestones by a chance of one in 160,000.

**What remains.** Until every node is upgraded, dates have no names: a primary of 5eba9b2 would ignore them, and a holder's dates by clocks would lack them. A restore in that time is covered only by the leap.
A restore of memory that nothing notices has no restart either, so a recovery after it still tells its age, and a retry runs again. That is shown with real holders and a model of the ledger.
To tell no age would cure it, but then an ordinary recovery from a copy that lags would expire writes which no clock can date.

**Tests.** `TestAWriteWithALostHistorysDateRunsOnce`, `TestALedgerThatHasGoneBackMakesUpTheAgeInTheCatalog`, `TestALedgerThatMakesUpALostAgeForgetsNothingEarly`,
`TestARetryWithALostDateThatThePrimaryNeverKnewDoesNotRunAgain` and `TestALostDateCoversNoKeyThatHasRunSince`.
For the names, `TestARetryWithALostDateThatTheLedgerHasPassedDoesNotRunAgain`, `TestADateFromBeforeARestoreOfEverythingRunsNoWriteTwice`, `TestNoDateOfAnyHistoryCoversAForgottenKey`,
`TestDatesLastThroughFailoversAndAnUpgrade`, `TestAClockRedatesAWriteWhoseLostDateLooksFresher` and `TestARecoveryAfterARestartTellsOfNoAge`.
`TestALostDateCoversNoForgottenKeyInAClusterThatIsNotUpgraded` and `TestARecoveryAfterAnUnnoticedRestoreRunsNoWriteTwice` are expected to fail.

**Review.** On real processes 7,600 queued writes, with retries, each ran once through failovers, power cuts, idle spells, deploys that changed `idempotency.keys`, backups, recoveries and an upgrade from 5eba9b2. The copies stayed identical.
Restores of all members doubled nothing either, but did not test the names: members that were kept from the catalog did not serve. The new tests fail if the names are ignored.
An upgrade from db7d3388, which has the same protocol and no milestones, showed two bugs, both now fixed. A backup that such a node served kept the file, and could not be restored (`TestABackupThatHasMilestonesCanBeRestored`).
And if such a node was the primary until the ledger had forgotten past its last milestone, every queued write expired from then on, since only a write that ran could add another.
A refusal now adds it (`TestALedgerThatHasOutlivedItsMilestonesTakesQueuedWritesAgain`). Dates that such a node gives out still have no names, so their writes may need a clock, and an upgraded holder.

**Since then.** Clocks, recovered ages and the leap are gone: [only the ledger's stamp dates a queued write](../stamps.md). No write runs twice in these ways, and the owner can run one that has expired.
