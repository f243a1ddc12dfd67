# A write that was acknowledged after a forced deletion was erased

**How it showed.** A primary and its witness were cut off through a `delete --force`, and went on acknowledging writes. When they heard of the deletion they erased those with the rest.

**Found by.** A tester of the operator's tools, as part of [another bug](members-never-heard-of-a-recovery-from-their-peers.md).

**Cause.** The operator had given up what the service held at that moment. A member could not tell whether it held more.

**Fix.** If the members do not confirm a deletion, the record says when it was, and which nodes were away. It keeps that when the name is used again. Each of those nodes brings its copy to the end of its log before it erases it.
If any of the app's files has a later ctime, it sets the copy aside instead, with a mark that no deletion passes. An app cannot choose a ctime, and it outlasts a loss of power.
All other copies are erased as before: those of nodes that were told, as when the command frees a full disk, and those that have not changed since.
The clocks can only make a node keep what it would have erased (I9). A drain tells of such a copy, as of any that is set aside.

**Cost.** That copy also holds what the service had before its deletion, until an operator removes it. A job's change keeps it just as a write does, and so can a clock that is ahead.
So can a read: a review of this fix saw Quaystall's copy kept after reads alone, while those of apps with bbolt, `mmap` or a rollback journal were erased.
A record lists up to 33 such deletions. A node that was away saves its log and opens its copy once more before it erases them.
A node of 5eba9b2 neither records nor heeds this, and drops it from a record that it writes.

**A second fix.** A review found four ways to lose such writes all the same, and tests then showed each.

- *The deleter's clock was ahead, or the primary's behind.* A leader that is out of touch with the catalog now puts a date before its cuts, at most four times a second, and says so when it is back in touch.
  That has its boot clock's reading, and the record has the deleter's. If a log's last cuts are dated, its node asks both processes how long ago their readings were, and erases only if the cuts are the older. If either has restarted or does not answer, it keeps them.
  Wall clocks can only add to the doubt. For a record from before this fix they must serve, and a deletion that lies in their future counts as doubt.
- *Only a witness's log had them.* A cut has its times only as differences, but the dates can be read without a copy.
- *Only a damaged copy had them.* What cannot be opened, or has lost its log, is now kept.
- *The quorum was cut off through a `recover`, and the recovered group confirmed the deletion.* The record now lists the nodes that are away then too, for the earlier incarnations.
  Such a node may hear of the recovery first, so it also looks at what it has already set aside.

**Review.** On real nodes a quorum was cut off through a deletion, and took writes until it heard of it. Its witness erased its log in every run in which the catalog was the first to tell it, and never without that load.
A node counted as in touch before it had read the tombstone, and one cut then undid the dates of all before it. Cuts are now dated until the mirror has caught up, and once it has the tombstone (`TestAWriteAfterAForcedDeletionIsKeptThoughTheLastCameAsTheCatalogReturned`).
A service that fell asleep after a large write dropped the date with the beginning of its log, and a wrong clock then had it erased. A date is now repeated after any cut that ends over 128 KiB beyond it (`TestAWriteAfterAForcedDeletionIsKeptThoughTheLogHasDroppedItsBeginning`).
A nearly full disk dropped it too. A member that is out of touch with the catalog now keeps 256 KiB of log however full that is (`TestAWriteAfterAForcedDeletionIsKeptThoughTheDiskIsNearlyFull`).
With a log of 1 MiB, no catalog, a backup down and nearly full disks, real nodes took and refused writes as they did before that change.
Many entries other than cuts, such as those of 10,000 runs of `verify`, also pushed the last date out of the log. A leader without the catalog now repeats it after those too (`TestAWriteAfterAForcedDeletionIsKeptThoughManyOtherEntriesFollow`).
It waits while a cut is half proposed, which a date would discard, so a member's proposals now take turns (`TestOtherEntriesBringNoDateIntoACut`).
After a sleep or a restart it does not know the last date, and gives the present. That can keep a copy that has no late write (`TestAWriteAfterAForcedDeletionIsKeptThoughOtherEntriesFollowARestart` shows one that has).
The count of bytes is in memory, and leaves out the group's own entries. So the date is still dropped if no one process proposes 128 KiB, and only the wall clocks are left then: `TestAWriteAfterAForcedDeletionIsKeptThoughOtherEntriesFollowEachOfManyRestarts` is expected to fail, at the witness.
Machines that were off through an ordinary deletion, a forced one, or one after a `recover` kept nothing. Members of 5eba9b2 followed a leader without the catalog through crashes and moves.

**Its cost.** A date is an entry of about 130 bytes, which earlier versions take for a barrier and pass over. There is one new call between nodes, for which a sweep may wait 5 s.
More deleted data is kept, and only at nodes that were away: whatever is damaged, all of it in mid-upgrade, and a service whose last write was taken without the catalog, if either process has ended since.

**What cannot be fixed.** A primary of 5eba9b2 dates nothing. A node that hears of the deletion only once the upgrade has finished then has just the ctimes, and a witness has nothing. Take two runs. In one the last write comes after the deletion, by a clock that is behind.
In the other it comes before, with true clocks, and the machines are then switched off. No message passes between the two sides meanwhile, so every disk ends the same in both. The second is the usual `delete --force`, which must erase (P64).
The same goes for a primary that reaches another catalog, which lacks the deletion.

A witness's log is of use only with a copy of its group. If the primary's is lost, the others may be gone: the operator has had those erased that had no later write.

**Tests.** `TestAQuorumThatIsCutOffLosesNoWriteThatItTakesAfterAForcedDeletion`, `TestAQuorumThatIsCutOffErasesWhatItTookBeforeAForcedDeletion`, `TestOnlyADeletionThatIsNotConfirmedNamesTheNodesThatMissIt`,
and on real processes `TestAWriteThatFollowsAForcedDeletionCanBeSalvaged`. For the second fix, `TestAWriteAfterAForcedDeletionIsKeptThoughTheClocksPutItBefore`, `TestTheDeletionOfARecoveredServiceNamesTheNodesThatMissIt` and those in `test/inprocess/late_test.go`.
Expected to fail: `TestAnUndatedWriteAfterAForcedDeletionIsKeptOnceTheUpgradeHasFinished`, and `TestAForcedDeletionErasesACopyThatOnlySeemsToHaveChanged` for the cost to P64.

**Later: one rule for all of it.** The proof above assumes that a forced deletion must erase at nodes that are away. [Without that promise](../erasing.md) no clock is needed, the dates are gone, and both expected failures pass.
