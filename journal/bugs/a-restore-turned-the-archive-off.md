# A restore turned the archive off

**How it showed.** The nodes had `--archive`. Release 1 had `sites` and `archive: {}`, and release 2 had neither, so both were
archived. A restore in place to the time of release 1 exited 0 with no warning, and the service was no longer archived. A later
`delete` erased the writes since for good. Archiving also ends if a backup with neither key is restored after a release that had both.
Only `status` tells of it. This breaks P230 and P236.

**Found by.** An independent test of the operator's tools at 6258d9af.

**Cause.** `Moment.WithSafeguards` and `Safeguards.AddTo` take `sites` from one spec, and the absence of `archive` from the other.
Together those mean no archive. A development cluster's own store hides this, since it needs no such key.

**Fix.** `Spec.ArchiveWithin` spells out `archive: {}` where `sites` would change what its absence means. The catalog also
remembers a deleted service's `archive`, and a backup's spec gets it with the `sites`. A `--spec` that would end the archiving so asks first.

**Tests.** `TestARestoredSpecIsArchivedAsTheLatestWas`, `TestTheSitesThatABackupIsGivenDoNotEndItsArchiving`.
