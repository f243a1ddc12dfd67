# A lease held up every answer

**How it showed.** An app took a write lease on one of its files, and its answers waited for 45 s.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The flusher opens each file that is open for writing, and any open waits until a write lease has been broken. A file cannot be synced without a descriptor.

**Fix.** The flusher opens without waiting. If a lease is in the way, it opens the file with `O_PATH` and asks to set its atime. The kernel syncs the file before it passes that on, and the mount then refuses it.
A reader that holds a lease is not moved under it, and starts again.

A first fix had seccomp refuse all leases, which broke an app that cannot do without them. That stays for tenants. Pretending to grant one would have told the app that nobody else has its file open.
A second synced through the holder's own descriptor, which it found by `/proc/locks`. That names only the process that took the lease, so one that a child or a mapping kept still held up answers.

**Cost.** While a write lease lasts, which is 45 s at most, its file's locks cannot be listed, so live readers are told that it is write-locked all over. Tenants have no leases, even outside `state`.

**After a zeroing.** An app that ignored the signal to give its lease up still made answers wait for those 45 s if it wrote just after `fallocate` had zeroed part of the same block.
The cut must then read the kernel's cache, and no descriptor that gets past a lease can read. So the mount now asks the kernel for that page. It may get one that has yet to be filled, and so takes nothing from it.
But the view can only be wrong where the kernel has a zero and the view has none, and if there is no such byte the cut goes on. That costs a notification for each such block of a leased file.

**Still open.** If there is such a byte, the cut waits as before, and nothing is lost. It takes a store that races the zeroing, or a zero that is written just as the cut asks.
Of 400 such races, 97 put a block in doubt and 15 made the cut wait. Each cut had what the app saw.
We built the cure that believes the page's zeros, and the cut then no longer waited. It was not kept, since by reading it could wipe out an acknowledged write: a page that was never filled may be all zeros, and the kernel does not say which it gives. And to make the kernel drop it would bring back bytes that the app has seen zeroed.

**Tests.** `TestALeaseOnAFileHoldsUpNoAnswer`, `TestACutHasAllOfALeasedFileAtOnce`, `TestACutAsksAboutALeasedFileAtOnce`, `TestACutDoesNotWaitForALeaseThatAChildKeeps`, `TestACutHasAllOfAFileWhoseLeaseOnlyAMappingKeeps`,
`TestAnAbortEndsTheWaitForALease`, `TestAReaderThatHoldsALeaseIsNotMovedUnderIt`, `TestOnlyTheOperatorsAppsHaveLeases`,
`TestACutDoesNotWaitForALeaseAfterAWriteWhereBytesWereZeroed`, `TestACutHasALeasedFilesZerosThoughAStoreRacedThem`. `TestACutDoesNotWaitForALeaseAfterAStoreThatRacedAZeroing` is expected to fail.

**Review.** An independent review looked for a tenant's other ways to the call. The filter admits no 32-bit calls and no io_uring, and denies fanotify and userfaultfd, which could hold up the flusher too.
A second one tried write-only, appending and direct descriptors, renamed and unlinked files, and an aborted mount. It lost no write, but found that a plain truncation and a write still waited for the lease, and that an abort did not end a pass's wait. Both are fixed.
A third made the flusher treat every file as leased, so that all syncs went through the refused atime. Cuts stayed atomic, and matched what the app saw after random calls, racing stores and kills.
It looked again at the open case, by reading only. A page from the kernel that equals the view's would settle the doubt, but one that differs can be one that was never filled, so that would only make the wait rarer.
