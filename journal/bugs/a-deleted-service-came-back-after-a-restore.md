# A deleted service came back after a restore

**How it showed.** A service restarted after the snapshots were taken. The whole cluster was then restored, but for one machine, and the service was deleted and erased. That machine returned before it had been revoked.
The service's record spread from it to every node, with no copy left. Requests waited instead of getting 404, and a deploy of the name failed. Nothing was served, and `recover` refused.

**Found by.** A tester of [the fix that lets a restored service outlive its tombstone](an-old-tombstone-erased-a-restored-service.md). With that fix taken out, the service stays deleted.

**Cause.** A ready record supersedes a tombstone that lacks its last restart. Here the record is of the history that the restore gave up.

The two records are mirror images of those in the bug that was fixed: each has a restart that the other lacks. So no rule that compares only them can be right for both.

**An attempt, which failed.** We let the catalog decide. A tombstone that a mirror had written back was marked. A node whose record outlived an unmarked tombstone in etcd added that record's last restart to the tombstone, which then won everywhere.
On real nodes the service stayed deleted, and one that a restore had brought back still outlived the return of a machine that was left out.
But we then undid a deletion by a restore, made new writes, and restored the catalog alone to a snapshot that had the deletion. The service's own nodes ended it, its requests got 404, and its copies were set aside.
Without the change it serves on. That is worse than this bug, so the change was dropped, and the earlier fix stays.

**Fix.** The nodes' disks decide. A node whose record outlives the tombstone in etcd asks every node for its log of the service. If those that have one or do not answer are too few for a quorum,
it adds the record's last restart to the tombstone, which then wins everywhere. A service that can serve is not ended so, but see the review. The list of endings is left as it is, so the returning machine sets its copy aside.
On real nodes the record sometimes went unnoticed. It had the tombstone's revision, so the mirror gave it the tombstone's list of vacated hosts, and forgot that etcd lacked it. It no longer does (`TestARecordTakesNothingFromATombstoneThatItOutlives`).

**Cost.** A new field in tombstones. A node that has records which etcd lacks reads one of them each second. The name is held for those few seconds.
If a service that has outlived its deletion loses its quorum's disks while the catalog has gone back to the tombstone, it must be salvaged and not recovered.

**Review.** `TestAServiceThatWasDeletedAfterARestoreStaysDeleted` now calls what a node calls each second, and says that no node has a log. So it no longer shows that this happens unaided, as the test on real processes does. What it demands afterwards is stricter.
On real nodes, one with an old record ended a service that had moved to a machine which neither it nor the restored catalog knew, once the former member had lost its disk.
Voters that any node's record or log names now count as holders (`TestANodeWithAnOldRecordEndsNoServiceThatHasMovedToANewMachine`). It still happens if no listed node knows of those voters, and the copies are then set aside: `TestAServiceWhoseVotersNoListedNodeKnowsOutlivesATombstoneInTheCatalog` is expected to fail.
A second review saw that on real nodes, by emptying the former member's disk again while the voter and the catalog were down. An incarnation's `f` cannot be lowered.

**Still open.** The record stays while the machines that were left out and those that are down are enough for a quorum. If the former are, the service serves again from their copies.
Every disk is then as in the case that undid the attempt, where it must serve. `delete --force` frees the name.

**Tests.** `TestAServiceThatWasDeletedAfterARestoreStaysDeleted`, `TestAServiceWhoseQuorumMayLiveOutlivesATombstoneInTheCatalog`, and on real processes `TestAMachineThatWasLeftOutOfARestoreBringsNoDeletedServiceBack`.
Expected to fail: `TestAServiceThatWasDeletedAfterARestoreStaysDeletedThoughItsQuorumWasLeftOut`.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
