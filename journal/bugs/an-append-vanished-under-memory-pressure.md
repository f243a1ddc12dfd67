# An append vanished under memory pressure

**How it showed.** An app near its memory limit lost appends that it had synced and answered. Nothing had failed.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Under the writeback cache the kernel takes a file's size and times from the answer that makes its inode. It uses an answer whenever the
thread that asked runs again. While a prefetched listing, or a lookup of a second name, was on its way, the app could append and the kernel reclaim the file.
The answer then made a new inode with the old size, and the next append overwrote the last.

**Fix.** An answer goes out unguarded only if it is the kernel's one way to the file: the file has one name, and the kernel has not been told of it. For any other,
the flusher first opens the file, and keeps it until the answer has been used (`state/capture/keep.go`). Attributes are read after that is decided. Those of directories and symbolic links
in such answers are not cached. A small file is read again before it is put in the page cache, since equal times did not prove equal bytes.

Failing the mount when a FORGET left an answer outstanding would have ended an ordinary app's primary at each such race. Waiting for answers before a change can deadlock on a directory's lock.

**Cost.** One more thread of the flusher for each primary's mount. The first lookup of a name of a file that has several, or that the kernel has only just forgotten, takes a trip to the flusher.

**Tests.** `TestAnAppNearItsMemoryLimitLosesNoAppend`, `TestAPrefetchedListingBringsBackNoOldSize`, `TestALookupOfASecondNameBringsBackNoOldSize`, `TestFilesThatChangeTheirNamesGetBackNoOldSize`,
`TestAKeptFileIsLetGo`,
and `TestBackupMatchesPlainDirectoryUnderMemoryPressure`, which compares random calls with a plain directory across failovers.

**Review.** An independent review traced each way in which the kernel can reach a file, the evidence that an answer was used, and the death of the flusher, which fails the mount before another cut.
It ran git, `rsync -H`, `cp -al` and `rm -r` on new mounts beside two `find` loops, with appends through hard links, constant reclaim and a cut every 50 ms. It found nothing.

**The random tests.** With this fix taken out, `TestBackupMatchesPlainDirectoryUnderMemoryPressure` still passed. `TestRareCallsMatchAPlainDirectoryAtEveryCopy` has appends that race lookups, and failed five times of five.
An independent review repeated that, and it failed two times of three. Those appends run at the primary under memory pressure, after each of four failovers.
