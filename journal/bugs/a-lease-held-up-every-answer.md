# A lease held up every answer

**How it showed.** An app took a write lease on one of its files, and its answers waited for 45 s.

**Cause.** The flusher opens each file that is open for writing, and any open waits until a write lease has been broken. A file cannot be synced without being opened.

**Fix.** Seccomp answers `F_SETLEASE` and `F_SETDELEG` with `EINVAL`, as a file system without leases does. Pretending to grant one would have told the app that nobody else has its file open.

**Cost.** Containers have no leases, even outside `state`.

**Tests.** `TestALeaseOnAFileHoldsUpNoAnswer`.

**Review.** An independent review looked for other ways to the call. The filter admits no 32-bit calls and no io_uring, and denies fanotify and userfaultfd, which could hold up the flusher too.
A second review ran the test with its app as first written, which answers 500 unless the lease is granted. That fails: the answer is prompt, but an app that cannot do without leases does not work here. The test's app now accepts `EINVAL`.
