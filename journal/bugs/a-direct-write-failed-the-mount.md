# A direct write that ran out of room failed the mount

**How it showed.** On Linux 6.1 and 6.12, an `O_DIRECT` write that met the end of the overdraft failed the mount, and the app was restarted. On every kernel, direct writes could use up the overdraft, and the next cached write then failed the mount. No write that had been answered was lost.

**Found by.** The first run of the tests on Debian's own kernels.

**Cause.** The kernel splits a direct write into requests of 128 KiB. If one after the first is short or refused, those kernels write the rest into the cache (`direct_write_fallback`) and report success. Its writeback could then not be stored.

**Fix.** A direct write is judged as a whole at its first request, and is refused at the quota, so it leaves the overdraft to cached writes. The call's length comes from `/proc/PID/syscall`, once for each call that fills a request, and only within 2 GiB of the quota.

**What else was considered.** With `FUSE_ASYNC_DIO` an error fails the whole call, but its requests can then be applied out of order, which a cut could show. `FOPEN_DIRECT_IO` has no fallback, but forbids shared mappings on 6.1.

**Cost.** A direct write that would fit only in part now gets `ENOSPC`. The length of a vectored or asynchronous call is not known, so on those kernels one that passes the quota by more than the overdraft of 64 MiB still fails the mount, as a cached write of that size does anywhere.

**Tests.** `TestADirectWriteThatRunsOutOfRoomLeavesTheCopiesWithWhatTheAppSees`, `TestDirectWritesLeaveTheOverdraftToCachedOnes`.
