# A write left its URL in the cache

**How it showed.** After a PUT on a route with `queue: fallback`, the same gateway served the old text.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** Only an ordinary write with a response dropped the URL.

**Fix.** Every delivery of a write drops it as it ends, for all schemes and releases, and a streamed write does again. A read that began before that is not kept.

**Tests.** `TestEveryKindOfWriteDropsItsURL`, `TestAReadThatAWriteOvertookIsNotKept`.

**Cost.** Each write takes the cache's lock once. That was not timed.
