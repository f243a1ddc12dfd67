# A lease held up every answer

**How it showed.** An app took a write lease on one of its files, and its answers waited for 45 s.

**Cause.** The flusher opens each file that is open for writing, and any open waits until a write lease has been broken. A file cannot be synced without a descriptor.

**Fix.** The flusher opens without waiting. If a lease is in the way, it finds the holder in `/proc/locks`, and syncs through a duplicate of the holder's own descriptor.
A reader that holds a lease is not moved under it, and starts again.

A first fix had seccomp refuse all leases, which broke an app that cannot do without them. That stays for tenants, since reading `/proc/locks` stalls every lock on the machine.
Pretending to grant one would have told the app that nobody else has its file open.

**Cost.** Each cut reads `/proc/locks` twice while a write lease lasts, which is 45 s at most. Answers still wait for that long if the process that took the lease has ended or closed the file, and a child or a mapping keeps it,
or if a call on the leased file races stores to its mapping. Tenants have no leases, even outside `state`.

**Tests.** `TestALeaseOnAFileHoldsUpNoAnswer`, `TestACutHasAllOfALeasedFileAtOnce`, `TestAReaderThatHoldsALeaseIsNotMovedUnderIt`, `TestOnlyTheOperatorsAppsHaveLeases`.

**Review.** An independent review looked for a tenant's other ways to the call. The filter admits no 32-bit calls and no io_uring, and denies fanotify and userfaultfd, which could hold up the flusher too.
