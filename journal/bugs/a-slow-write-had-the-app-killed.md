# A write of 35 s had the app killed, with 30 of its 35 rows saved

**How it showed.** An import that other proxies let finish got 409 `in-doubt` after 30 s, and every client saw a restart.

**Found by.** A trial of real apps.

**Cause.** One deadline stood both for the client's patience and for the sign that the app hangs.

**Fix.** The gateway still answers at its deadline, with 504. The primary keeps the connection and goes on counting the write as running, so its response is saved for a retry.
It gives up only if other requests suffer too, or after five minutes. That is the longest request timeout that tenants already had, so moves and stops need no new bound.

- To hang up and let the app go on was rejected. Many servers cancel the handler, and a cut could count as quiet with half of the write in it.
- To require a reply to a probe was rejected for a single write, since it may occupy the app's only worker.
- The first fix spared only a write whose body had all been sent. A review found that an import which reads its upload as it works was still killed. The send now has no deadline of its own.

**What is left.** A single write that hangs now keeps copies at an old version for five minutes, and not for 30 s. A write that has begun to stream its response gets no more time than before.

**Test.** `TestALongWriteIsWaitedForUnlessTheAppSeemsToHang`, `TestAnImportThatReadsItsBodyAsItWorksIsWaitedFor`.
