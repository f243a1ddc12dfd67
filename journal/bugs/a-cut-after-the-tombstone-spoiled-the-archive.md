# A service that was deleted amid writes could not be restored

**How it showed.** `restore --at now` was refused after a plain `delete` under four writers. With `--force` it called the archive damaged.
After a restore in place amid writes, the time that undoes it was refused, and `archive check` reported a gap.

**Found by.** An independent review of the archive's stamps and of the restore in place, before their release.

**Cause.** A cut that is on its way when the tombstone is proposed follows that in the log, and takes no effect. It was archived with its stamp.
A plan leapt past the tombstone to that stamp, and so chose a version that had never existed.

**Fix.** The archiver ships nothing after the first tombstone.

**Tests.** `TestACutThatFollowsTheTombstoneIsNotArchived`.

**Cost.** None.
