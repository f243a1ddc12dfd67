# A disk that could not be read for a while lost its log

**How it showed.** Every read failed for over 20 s, while writes succeeded. At f = 0 the only log was emptied, and queued writes were dropped.

**Cause.** [The fix for a bad sector](one-bad-sector-kept-a-nodes-log-shut.md) went by time alone, and so took every sector for bad.

**Fix.** A failed read counts only if the disk can read back a new file just afterwards. A part of a disk that fails for 20 s while the rest works is still given up.

**Cost.** A write and a sync of 64 KiB at each failed read. A bad sector on a disk that is also full is not given up until there is room.

**Tests.** `TestTheOnlyLogOutlivesADiskThatCannotBeReadForAWhile`, `TestAHolderKeepsItsWritesWhileItsDiskCannotBeRead`.

**Review.** A second review failed every read, every call, and only the volume's, at f = 0, awake and asleep, with and without a restart. Nothing was lost. It then failed only the log's own files, and that [still loses the log](../open.md#disks).
To wait for a file whose first pages all fail mends that, and was undone: a file that never comes back then keeps all of the node's members from being rebuilt (`TestAMemberReturnsThoughItsLogHasABadSector`).
