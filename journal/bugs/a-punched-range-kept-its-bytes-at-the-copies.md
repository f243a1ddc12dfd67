# A punched range kept its bytes at the copies

**How it showed.** An app punched or zeroed part of a page while another thread stored through `mmap` to the rest of it. In about one try of eight the app then saw zeros, and every copy had the old bytes.
More rarely, a store that overlapped a truncation or `utimes` left the copies with another mtime than the app saw.

**Found by.** Not recorded.

**Cause.** Such a call changes the view when it is answered, and the kernel's cache only when its thread runs again. Stores and writeback take no lock, so the old page or times could reach the view
in between. The kernel then changed its cache and counted it as clean. [The first fix](a-truncated-file-kept-its-old-mtime.md) told old times by the clock, which says nothing of a later store, of one tick, or once it is put back.

**Fix.** Before a zeroing is answered the kernel is made to drop the range, and writeback that arrives meanwhile has it zeroed. Any later writeback that may still have overlapped such a call puts the file in doubt.
The next cut then waits for the call to end, reads the times and any such page from the kernel, and seals those if its pass is empty (`state/capture/overtaking.go`).
Found on the way: a truncation to a file's present size changed its ctime at the copies alone. It now keeps the one that the kernel keeps.

**Cost.** A further round trip to the flusher in each pass, for each file that was truncated and then written back by another thread. A notification for each punch, and a goroutine for each `fallocate`.

**Tests.** `TestACutHasWhatTheAppSeesOfCallsThatRaceItsStores`, `TestACutHasTheKernelsTimesWhateverOverlappedTheCall`, `TestATruncationThatChangesNothingLeavesTheCopiesWithTheAppsTimes`.

**Review.** An independent review ran 32 threads of punches, stores, links and renames under memory pressure, with a cut every 30 ms. Each comparison of bytes and times held, once [a hang](a-signal-stopped-a-mount.md) with another cause was fixed.
