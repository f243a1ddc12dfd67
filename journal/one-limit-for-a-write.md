# One limit for a write

**Problem.** Four deadlines governed a write: for its connection, for time in which the app was held, for its first byte, and for its stream.
An import of 40 s finished or was cut at 30 s according to whether it sent a 102, reported progress, was queued or had lost its client.

**Choice.** `timeLimit` in package `app` covers the request's body, interim heads and the response. It starts after the wait for a seal.
At each request timeout it goes on, up to five minutes, if bytes have moved or the app looks alive. Writes that move bytes do not count towards a suspected deadlock.

A response that becomes a stream passes to `followedWrite` in package `primary`, with the same five minutes. At the request timeout the write is only
overdue, which frees drains. The ledger is settled by the end of the response, or by the limit. A stream that still has its client outlives that.
With a request timeout under 30 s the ledger is settled at that timeout, as its tenant has asked for short waits, but the app is not hung up on any sooner.

**An early response** waits for the upload. A refusal (400 and over, 307, 308) stands once the app has read nothing for 2 s, since servers do send 413 and sit still.
The same rule for a 202 would lose the upload of an app that pauses before it reads, so a success gets the whole limit, and then `no-answer`.

**A `GET` for events** keeps the request timeout as its limit. A spec without `reads` makes every `EventSource` a write, and each closed tab would
otherwise hold a worker for five minutes.
