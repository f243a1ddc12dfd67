# A backup failed beside a sound primary

**How it showed.** The copy that `backup` chose answered the command's node, but was cut off from the primary. Each try failed after 30 s, until the service had made a thousand more entries.

**Found by.** Not recorded.

**Cause.** Only a copy's lag kept it from being chosen, and no other was tried.

**Fix.** If that copy gives nothing, the primary is asked.

**Cost.** Such a backup still begins 30 s late.

**Tests.** `TestASnapshotThatABackupCannotGiveComesFromThePrimary`.

**Review.** An independent review read the fix and the code around it, and found nothing.
