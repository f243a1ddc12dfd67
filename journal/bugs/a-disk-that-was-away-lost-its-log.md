# A disk that could not be read for a while lost its log

**How it showed.** Every read failed for over 20 s, while writes succeeded. At f = 0 the only log was emptied, and queued writes were dropped.

**Found by.** A reviewer of the fix for [a bad sector](one-bad-sector-kept-a-nodes-log-shut.md).

**Cause.** [The fix for a bad sector](one-bad-sector-kept-a-nodes-log-shut.md) went by time alone, and so took every sector for bad.

**Fix.** A failed read counts only if the disk can read back a new file just afterwards.
A part of a disk that fails for 20 s while the rest works is given up, but never changed: the node goes on with a copy of what it could read, and keeps the log's directory in `log.unread` or `queue.unread`.
An open log fails when it gives up a sector, so that it too is set aside before anything is dropped. `recover` reads such a log if the node's present one has lost entries, and the queue takes its writes back once all of it can be read.

**Cost.** A write and a sync of 64 KiB at each failed read. A bad sector is not given up until there is room for a copy of the log. One that is found in an open log restarts all of the node's members.
What is set aside takes disk, [until no service needs it](nobody-was-told-of-a-log-that-was-set-aside.md).

**Tests.** `TestTheOnlyLogOutlivesADiskThatCannotBeReadForAWhile`, `TestAHolderKeepsItsWritesWhileItsDiskCannotBeRead`, `TestTheOnlyLogOutlivesFilesThatCannotBeReadForAWhile`,
`TestAHolderKeepsItsWritesWhileTheirFilesCannotBeRead`, `TestACrashLosesNothingOfALogThatIsBeingSetAside`, `TestReclaimingDropsNothingThatItCannotRead`.

**Review.** A second review failed every read, every call, and only the volume's, at f = 0, awake and asleep, with and without a restart. Nothing was lost. It then failed only the log's own files, and that lost the log, which is why it is now set aside.
To wait for a file whose first pages all fail was tried first, and undone: a file that never comes back then keeps all of the node's members from being rebuilt (`TestAMemberReturnsThoughItsLogHasABadSector`).

A third review failed each file of a log in turn, and a recovery got all of it back (`TestARecoveryGetsAllOfALogWhicheverFileWasUnreadable`). It found that queued writes were taken back without their tenant's name,
so that another tenant who had taken a deleted service's name was shown their bodies. The name now comes back with them: `TestWritesThatAreTakenBackAreShownOnlyToTheirTenant`.
