# Filled room could not be restored

**How it showed.** An app that wrote scattered zeros up to its quota, and then filled them, had a state whose backup no restore accepted. It also took nine times the memory that its quota allows.
And under a quota of many terabytes, which even a backup's own spec can name, each `fallocate` took 40 MB of heap for each TiB.

**Found by.** A reviewer of the fix for [room that is made with zeros](room-made-with-zeros-was-not-there.md).

**Cause.** To fill a [reserved block](room-made-with-zeros-was-not-there.md) was never checked against the quota, but a stored block takes more memory to locate than a reserved one.

**Fix.** Once a tree is charged for scattered blocks, to store a reserved block or to reserve a stored one is checked as growth is. `fallocate` reserves no more than 1 TiB in all.

**Cost.** Room that is that scattered is not certain. To fill it past the overdraft fails the mount, as before blocks were reserved, and loses nothing that was answered. Room past 1 TiB is uncharged.

**Tests.** `TestScatteredRoomThatWasFilledCanBeRestored`, `TestAHugeQuotaDoesNotLetOneCallTakeTheHeap`.

**Review.** An independent review found that this fix took away room that was not scattered at all. The charge is the whole tree's, so beside one large file with a block in every four, as compressed pages can leave it,
to fill a plain preallocated file was refused, which fails the mount. Files without holes are never charged so. The check now begins only when the memory is twice what growth may take, which filling a run does not reach
(`TestRoomCanBeFilledBesideAScatteredFile`). The cost is that a tenant's block lists can take 1/32 of its quota in memory, and 1/16 from a restore, which is twice as much as before.
