# A restore that finished without its node could not be undone by its printed time

**How it showed.** After one power cut, the time in `restore-finished` was refused. So were the first two seconds of writes, and `archive check` failed for that gap.

**Found by.** An independent review of the archive's stamps and of the restore in place, before their release.

**Cause.** Only a group's founder recorded when it took the name, and pinned a base at once.

**Fix.** Whichever leader takes over does both. If that one is lost too, the next takes the time from the catalog, and marks its `begin` record as late.
The restore can then be undone, though [its first moments are a gap](../../docs/known-issues.md#restores-and-backups).

**Tests.** `TestARestoreCanBeUndoneThoughItsLeaderStoredNothing`, for the time. Only the reviewer's script shows that the gap is gone.

**Cost.** None.
