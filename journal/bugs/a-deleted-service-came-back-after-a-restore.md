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

**Still open.** Two ideas have not been built. Dating each restart and deletion would, by reasoning, fail in the same way where a restore takes clocks back.
Or the tombstone could win once most of the record's voters have said that they hold it and no copy, which needs a new exchange between nodes.
By reading, if the machines that were left out are a quorum of the service, it serves again from their copies.
`delete --force` frees the name.

**Test.** The expected failure `TestAServiceThatWasDeletedAfterARestoreStaysDeleted`. It passed with the attempt.
