# An old tombstone erased a restored service

**How it showed.** The whole cluster was restored to undo a `delete`, but for one machine. The service took writes. That machine returned before it had been revoked, and every copy was erased.

**Found by.** A tester of the operator's tools.

**Cause.** A tombstone superseded every record of its incarnation.

**Fix.** A tombstone keeps the last 32 restarts that its group had recorded. A ready record with a restart that it lacks supersedes it, since only a catalog that has gone back can have taken that.

**Cost.** A new field in tombstones, which earlier versions ignore. By reasoning, after a restore or a rebuild of the catalog a service can now come back after a deletion,
if that was made without knowing of a restart which some node has on record. It must then be deleted again. [That has since been seen](a-deleted-service-came-back-after-a-restore.md).

**A second fix, for the copies.** The deletion still wins if the service was recovered before it, if the name was deployed again, if it comes before the restart is in the catalog, or if it was made before all nodes were upgraded.
But a restored group commits a restart before any write. So a deletion also records digests of the group's last 100 restarts, as the primary and the record have them. So does a recovery, from the record alone.
These stay with the name, for as many incarnations as its record lists. A member whose last restart is not among them sets its copy and its log aside, with the mark that [no deletion passes](a-write-after-a-forced-deletion-was-erased.md).
No clock is involved. `status` and a drain tell of those copies.

**Its cost.** A record grows by about 35 bytes for each incarnation that has ended, and 11 for each of its restarts. The answer to `replica.retire` now has the restarts, which earlier versions ignore.
Some deleted data is now kept until an operator removes it: at a node that has missed over 100 restarts, or if a forced deletion or a recovery did not find the last restart in the catalog.

**A third fix, for tombstones of 5eba9b2.** Those list nothing, and so still erased the restored service, as real nodes showed. They are now taken to know of no restart.
An ordinary deletion through an old node erases as before, because groups list restarts only once every node has been upgraded. A member whose own log has the deletion always erases, which also covers a restart just after one.
A deploy that never finished is marked as such among the endings, and nothing of it is spared.

**A fourth fix, for restarts in mid-upgrade.** Those are not listed, but [begin an era of terms](a-second-group-went-unseen-during-an-upgrade.md). An ending now has its group's last terms, and a leader publishes a new era.
A member whose era is not among them, and whose log lacks the deletion, sets its copy aside. So does one that has lost its log, if its copy has changed since the time of the deletion.
That adds about 70 bytes to an ending. A member that is down through a deletion by an earlier version keeps its copy, if its group last restarted in mid-upgrade.

**Review.** A tombstone without a time, as 5eba9b2 leaves, still erased a copy that had lost its log. Such a copy is now set aside, unless its deploy never finished (`TestATombstoneWithoutATimeDoesNotEraseARestoredCopyThatHasLostItsLog`).
So is one whose deletion no restore has undone, since nothing tells the two apart.

**Still open.** Where the deletion wins, the service stops, and must be salvaged. No fix for that has been tried: with a later service of its name, the two would have to become rivals.
Members that restart with 5eba9b2 leave no mark, and are erased. Their disks are those of a group that was off through a `delete --force` of that version, whose tombstone has no time, and which must erase (P64).
A later version's tombstone has one, but to go by it would keep the copy of any member that is behind at an ordinary deletion, whenever the primary's clock is ahead.
Queued writes that still wait are treated as at any deletion.

**Tests.** `TestAServiceThatWasRestoredOutlivesItsOldTombstone`, and for the second fix `TestAnOldTombstoneDoesNotEraseAServiceThatWasRestored`, `TestADeletionErasesAServiceThatHasRestarted`, `TestARecordKeepsWhichHistoriesOfItsNameHaveEnded`
and `TestADrainTellsOfACopyThatItsDeletionHasSpared`. For the third, `TestAnEarlierVersionsTombstoneDoesNotEraseAServiceThatWasRestored`, `TestADeletionErasesAServiceThatRestartedAfterItHadStopped`
and `TestNothingIsSparedOfADeployThatWasWithdrawn`. For the fourth, `TestAnOldTombstoneDoesNotEraseAServiceThatWasRestoredInMidUpgrade`, `TestADeletionErasesAServiceThatHasRestartedInMidUpgrade` and `TestAnOldTombstoneDoesNotEraseARestoredCopyThatHasLostItsLog`.
Expected to fail: `TestAServiceThatWasRestoredOutlivesALaterOneOfItsName` and `TestAnEarlierVersionsTombstoneDoesNotEraseAServiceThatItHasRestored`.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
