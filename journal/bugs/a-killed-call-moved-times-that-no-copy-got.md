# A killed or failed call moved times that no copy got

**How it showed.** Processes were killed in `fallocate` on files that stayed open. A response showed the files' mtimes, and after a failover 64 of 601 were earlier.
A direct write that failed before its first byte was known to do the same.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** The kernel moves the times before it sends the request. Cuts compared the times of every open file but those in the write log.

**Fix.** Every cut that can release a response takes the times of logged files from the kernel too.
The log's other known gap was a disposable file that a store tore while the cut copied it. The flusher now reads it twice, and flushes it if the two differ.

**Cost.** One call to the flusher in each such cut, and the second read.

**Tests.** `TestACopyHasTheTimesOfADirectWriteThatSentNothing`, `TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused`, `TestACopyOfADisposableFileIsNotTorn`.
