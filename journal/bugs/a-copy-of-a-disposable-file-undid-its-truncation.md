# A cut's copy of a disposable file undid its truncation

**How it shows.** With the [write log](../write-log.md), the app truncates a small `disposable` file, as SQLite does to its `-shm`
when it opens a database. Later cuts still have the old size and bytes.

**Found by.** Reading the flusher's `copies`, and then taking cuts beside `ftruncate`. It undid 9 of 150 truncations, and 54 of 150
when the app shared its processor. None was undone without the log.

**Cause.** The view is truncated when the mount answers, and the kernel's cache only when the app's thread runs again. A flush waits
for that, because `fsync` takes the file's lock. A copy took no lock, and so stored the old bytes in the view again. No writeback ever shortens a file.

The copy also came after the flush. So a cut could have a mapped index that was ahead of the mapped data which it described, within
some tens of an app's changes. A logged file that the app mapped in mid-pass could fall behind the copies and the list of locks in the same way.

**Fix.** A copy gets the size from `lseek`, which takes the lock. It comes before the flush, so an empty flush shows that the other
files stood still meanwhile. And a cut that has copies or locks looks for mappings again as it seals.

**Test.** `TestACopyOfADisposableFileUndoesNoTruncation`, `TestACopyOfADisposableFileIsNotAheadOfAMappedFile` and
`TestAMappingAfterAPassesInstantIsNoPause`. The first two race, so they can miss the bug, but cannot fail without it.
