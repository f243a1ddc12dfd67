# A long poll that was over 20 s old was not run again at a move

**How it showed.** A poll on a read route that had waited for 21 s got 503 `unavailable` at a move, and at a clean stop of the primary's node. One that had waited for 2 s was run again.

**Found by.** A tester of clients and connectors.

**Cause.** The gateway's 20 s for new attempts included the time for which the app had held the read. By reading, the same befell a poll at a failover,
and one that a reader had held first, if `limits.request_timeout` was over two minutes.

**Fix.** The 20 s begin again when an attempt at a read fails after more than the member's wait and 5 s, unless its own time was up. The answer still comes within 20 s and `limits.request_timeout` of the request's arrival (P53).

**Cost.** In an outage, a read that a member has held for that long gets its 503 later, within that bound.

**What remains.** The app begins its wait anew. If no event comes, and the two waits together pass that bound, the poll gets 503 then. Only a weaker P53 would avoid that.
A `limits.request_timeout` of twice the longest poll leaves room for one move.

**Tests.** `TestAnOldLongPollIsRunAgain`. `TestALongPollThatIsMovedLateHasTimeToRunAgain` is an expected failure.
