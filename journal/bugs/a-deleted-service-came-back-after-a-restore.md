# A deleted service came back after a restore

**How it showed.** A service restarted after the snapshots were taken. The whole cluster was then restored, but for one machine, and the service was deleted and erased. That machine returned before it had been revoked.
The service's record spread from it to every node, with no copy left. Requests waited instead of getting 404, and a deploy of the name failed. Nothing was served, and `recover` refused.

**Found by.** A tester of [the fix that lets a restored service outlive its tombstone](an-old-tombstone-erased-a-restored-service.md). With that fix taken out, the service stays deleted.

**Cause.** A ready record supersedes a tombstone that lacks its last restart. Here the record is of the history that the restore gave up.

**Still open.** No fix has been tried. By reasoning, the two records are mirror images of those in the bug that was fixed: each has a restart that the other lacks, and only a clock could say which came later.
If the tombstone won, a restored service would stop and lose its queued writes, which is worse. So the fix stays. By reading, if the machines that were left out are a quorum of the service, it serves again from their copies.
`delete --force` frees the name.

**Test.** The expected failure `TestAServiceThatWasDeletedAfterARestoreStaysDeleted`.
