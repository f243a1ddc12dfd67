# A restored backup brought back its old `archive`

**Found by.** Reading the code, and then on real processes.

**How it showed.** A backup was made with `keep: 1h`, and a later release had `keep: 90d`. After a `delete` and a restore of the backup, the service
kept its history for an hour, and nothing said so. In the same way it went back to a former store, or to no archive. The deleted service's own archive was not pruned early.

**Cause.** A backup's spec got the last `archive` only if that was `none`, or if `sites` would have ended the archiving.

**Fix.** It gets the last `archive` whole, as after a restore to a time or a recovery, and the command says so. That holds only if the catalog knows the backup's incarnation.
Otherwise an unrelated service of that name could send to the archive what another cluster's owner had kept out of it. A `--spec` is used as before.

**Cost.** One more request in a restore.

**Tests.** `TestABackupIsArchivedAsItsServiceLastWas`, `TestARestoreGoesOnWithTheLastArchiveAndOffersNoImageThatHasGone`.
