# A cached page hid a write that it had overlapped

**How it showed.** A page with `max-age` took 300 ms at the primary, and another client wrote meanwhile. That writer's next `session` read of the page came from the gateway's cache, without its write, in 10 of 10 tries.

**Found by.** Asking of each use of a version whether it is an upper or a lower bound, and then real processes.

**Cause.** A response's version is an upper bound: the primary gives a read the version of every write that it might have seen. The cache compared it with tokens as if it were a lower bound too, which holds only for a reader's responses.

**Fix.** An entry has both bounds. The lower is the version that its own request needed, which had committed before the app began. So a page that a client with an older token has fetched is fetched once more for a newer one.
Members could report the exact bound and save that trip, at the cost of a new field between nodes. That was not built.

**Test.** `TestAKeptResponseHidesNoWriteThatItOverlapped`.
