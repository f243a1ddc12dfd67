# A lease held up every answer

**How it showed.** An app took a write lease on one of its files, and its answers waited for 45 s.

**Cause.** The flusher opens each file that is open for writing, and any open waits until a write lease has been broken. A file cannot be synced without a descriptor.

**Fix.** The flusher opens without waiting. If a lease is in the way, it finds the holder in `/proc/locks`, and syncs through a duplicate of the holder's own descriptor.
A reader that holds a lease is not moved under it, and starts again.

A first fix had seccomp refuse all leases, which broke an app that cannot do without them. That stays for tenants, since reading `/proc/locks` stalls every lock on the machine.
Pretending to grant one would have told the app that nobody else has its file open.

**Cost.** Each pass reads `/proc/locks` up to three times while a write lease lasts, which is 45 s at most. Tenants have no leases, even outside `state`.

**Still open.** An app that ignores the signal to give its lease up still makes answers wait for those 45 s in two cases. Nothing is lost.
One is that the process that took the lease has ended or closed the file, and a child or a mapping keeps it: `/proc/locks` names only the taker, and a mapping has no descriptor to share. To try: search all the container's processes.
The other is a write just after `fallocate` has zeroed part of the same block. The cut must then read the kernel's cache, which the app's descriptor may not allow.

**Tests.** `TestALeaseOnAFileHoldsUpNoAnswer`, `TestACutHasAllOfALeasedFileAtOnce`, `TestACutAsksAboutALeasedFileAtOnce`, `TestAnAbortEndsTheWaitForALease`, `TestAReaderThatHoldsALeaseIsNotMovedUnderIt`, `TestOnlyTheOperatorsAppsHaveLeases`.
`TestACutDoesNotWaitForALeaseThatAChildKeeps` is expected to fail.

**Review.** An independent review looked for a tenant's other ways to the call. The filter admits no 32-bit calls and no io_uring, and denies fanotify and userfaultfd, which could hold up the flusher too.
A second one tried write-only, appending and direct descriptors, renamed and unlinked files, and an aborted mount. It lost no write, but found that a plain truncation and a write still waited for the lease, and that an abort did not end a pass's wait. Both are fixed.
