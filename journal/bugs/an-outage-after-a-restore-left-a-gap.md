# An outage after a restore left a gap

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** If the store was down when an incarnation began, no moment until its return could be restored.

**Cause.** The first base was pinned only after a listing, and dropped when its upload failed.

**Fix.** A founder pins it at once, and keeps it for the next attempt. A former leader finishes it.

**Test.** `TestEveryTimeGivesItsWritesOrIsRefused`, `TestAMoveDuringTheFirstBaseLeavesNoGap`.

**Cost.** Replaced blocks stay on the disk for up to six hours of an outage, unless it runs short.
