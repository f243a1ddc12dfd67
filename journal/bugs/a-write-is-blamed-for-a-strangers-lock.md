# A write was blamed for a stranger's lock

**How it showed.** A stranger's `GET` held a lock in the app, and a customer's write waited for it until its deadline. The app was restarted. After a second time the customer's writes to that path got 503 for five minutes, though the stranger had gone.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The primary sees the same bytes at the same times if the `GET` is a long poll and the write hangs by itself. To excuse such a write would let anybody with two addresses have the app restarted without limit.

**Fix.** The bar covers only the circumstances in which the writes hung. If each began beside another client's request that had been set aside, the client is refused only while there is such a request. Once one hangs by itself, the bar is whole.

**Later.** A `GET` that was under a second old as the write began had not been set aside, and so excused nothing. It now does if it is set aside while the write runs. Such a client is refused while any other has a read in the app, so its next hang is its own.

**What remains.** The customer is still refused beside an innocent long poll, and altogether if the `GET`'s client had left. The lock may be in the app's memory, where nobody can see whose it is.

**Cost.** A client with two addresses can have the app restarted up to twice more.

**Tests.** `TestAWriteThatWaitsForAStrangersGetIsNotBlamed`, `TestALongPollGainsHangingWritesOnlyOneRestart`,
`TestAWriteThatWaitsForAStrangersNewGetIsNotBlamed`. Expected to fail: `TestAWriteThatHasWaitedForAStrangersGetRunsBesideALongPoll`.

**Review.** An independent review looked, by reading, for a way to have the app restarted without limit, such as a long poll that is set aside while the write waits. There is none, since the bar is checked again as a write is admitted.
