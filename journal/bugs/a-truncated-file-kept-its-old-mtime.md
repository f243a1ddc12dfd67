# A truncated file kept its old mtime

**How it showed.** `TestBackupMatchesPlainDirectory` failed now and then: a file that had been written and then truncated had an mtime in the backup
that was one tick older than on the mount. With `SEED=8127810227669858314` the race came at step 527, once in 178 runs. No data was wrong, but after a failover the app would have seen the time go back.

**Found by.** The random test `TestBackupMatchesPlainDirectory`.

**Cause.** The kernel writes a file's times back without its lock, from its own threads and whenever anybody (the flusher too) closes the file. It takes a
truncation's times for its own only when the answer comes. A writeback in between sent the old times after the new ones, and left the file clean, so no cut sent them again.

**Fix.** The first writeback of times after a call that set them is dropped if its ctime is older than the call's, unless the clock has been put back (`state/capture/overtaking.go`).
That was [not enough](a-punched-range-kept-its-bytes-at-the-copies.md).

**Cost.** Eight bytes for each file that the kernel knows, and a lock around requests that set times.

**Tests.** `TestOldTimesDoNotOverwriteThoseOfATruncation`, which holds a truncation's answer back while another process closes the file.
