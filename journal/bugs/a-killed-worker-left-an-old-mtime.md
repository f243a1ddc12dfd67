# A killed worker left the copies with an old mtime

**How it showed.** An app's worker was killed just as it closed a file. The copies had the new bytes, but the mtime from before they were written, however old that was.
So whatever trusts an mtime, such as a cache or `If-Modified-Since`, could take the file for unchanged at a reader, or after a failover.

**Found by.** A trial of random calls on the same files, by processes that were killed at random.

**Cause.** The kernel marks a file clean before it sends the times. If the sending thread is killed while that request is queued, the kernel withdraws it, and no later flush finds anything to do.

**Fix.** Before it seals, a cut compares the kernel's times with the view's, for each file that is open for writing or has been since the last cut. One that differs is [in doubt](a-punched-range-kept-its-bytes-at-the-copies.md),
and a further pass takes the kernel's. So is a file that has been linked, unlinked or renamed, until the same thread has sent its times.

**Cost.** One more round trip to the flusher in each cut that has such files, and a `statx` for each. It has not been timed on a cluster.

**Tests.** `TestACutHasTheTimesThatAKilledWorkerWasSending`, `TestACutHasTheTimesOfAKilledWorkerThatWroteNothing`.
It was found by nine threads of three processes that made random calls on the same files and were killed at random. Times differed after 7 of 94 kills.

**Review.** A first fix asked about each file that had changed and had had no writeback of times since. That missed a write that moves the times and stores no byte, and could take an earlier writeback for the awaited one.
An independent review replaced it with the comparison.
