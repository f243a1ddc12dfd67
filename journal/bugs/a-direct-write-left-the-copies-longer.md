# A direct write that ran out of room left the copies with a longer file

**How it showed.** An `O_DIRECT` write met the end of the overdraft. The app was told that a part had been written, and saw a file of that length. At the copies, and so after a failover, the file had up to 128 KiB more.

**Found by.** Not recorded.

**Cause.** The volume stored the start of one of the kernel's requests, and the mount answered the whole request with `ENOSPC`. The kernel keeps a file's size itself, and took none of it for written.

**Fix.** Such a request is answered with how much of it was written. The error comes with the next one.

**Cost.** None.

**Tests.** `TestADirectWriteThatRunsOutOfRoomLeavesTheCopiesWithWhatTheAppSees`.

**Review.** An independent review read the other calls that can fail half way, and found that [a punch could](a-punch-failed-half-way.md). A short write now also counts as activity, as any change does.
