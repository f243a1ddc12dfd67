# Punched bytes came back on Linux 6.1 and 6.12

**How it showed.** An app punched or zeroed a range with `fallocate` while another thread stored to a page of it through `mmap`. The old bytes of that page came back, for the app and at every copy alike, so `verify` saw nothing. `TestACutHasWhatTheAppSeesOfCallsThatRaceItsStores` failed within a second on both kernels, and never on the newer one that the tests had always run on.

**Found by.** The first run of the tests on Debian's own kernels.

**Cause.** The mount zeroes the range, has the kernel drop its pages, and blanks any writeback that arrives meanwhile. That assumed that dropping a page waits for its writeback. Before Linux 6.16, FUSE writes back a copy and calls the page clean at once, and `invalidate_inode_pages2_range` waits only for dirty pages. The copy could still be in the kernel's queue when the call was answered.

**Fix.** The mount waits for the queue itself. Background requests leave the kernel in order, so the flusher opens and closes the root, and the mount waits for that release and for the writes that were taken before it. If the mount is idle, there is nothing to wait for.

**What else was considered.** `fsync`, `close` and a direct read all wait for such copies, but take the file's lock, which the `fallocate` holds. Waiting until the mount is idle starves under a flood. A late writeback cannot be told from a new one by what it carries.

**Cost.** On a busy mount, a punch makes one trip to the flusher, and waits for the writeback that is queued. It does so on every kernel, so that there is one path to test.

**Tests.** `TestAWritebackThatIsQueuedDuringAPunchBringsNothingBack`, which failed 3 of 3 times on each kernel before the fix, and the test above. Both can fail only under `make stock-kernels`.
