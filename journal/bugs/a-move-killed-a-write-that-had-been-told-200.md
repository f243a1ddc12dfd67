# A move killed a write that had been told 200

**How it showed.** A write that sent news of its progress was stopped half way by a planned move, and rolled back by the next start. If the news came as events, a retry was told that the write had run.

**Found by.** Not recorded. It was already a known limit at 5eba9b2, where the black-box check showed it in `event-writes-moved` and `chunked-writes-moved`.

**Cause.** A streamed write was set aside like a long poll, for which no drain waits. One with events counted as over with its head.

**Fix.** Every write but a WebSocket's lasts until its answer ends. A drain waits until that end has committed and left, or until `limits.request_timeout`. It first waits with the gate
open for those that are running, and holds other writes only for those that begin meanwhile. Cut short, a write ends visibly broken and is in doubt.

**Cost.** A move, a deploy or a shutdown can take up to twice `request_timeout` longer, and the group's repairs wait behind a move. Meanwhile writes that ask for events are turned
away. If streamed writes that do not ask keep beginning, all other writes are held or refused for up to one `request_timeout`.

**Tests.** `TestAMoveLosesNoWriteWhoseClientHasBeenTold200`, `TestAWriteAnsweredWithEventsThatAMoveStopsHalfWayIsInDoubt`, `TestEveryPlannedStopWaitsForStreamedWrites`, `TestADrainWaitsForAStreamedWriteAndReleasesItsEnd`.

**Review.** An independent review found [a slow `GET`](a-move-cut-a-slow-get-short.md) still cut short. A queued write that streams its answer is read to its end like any other, and is not (`TestAMoveDoesNotCutShortAQueuedWriteThatStreamsItsAnswer`).
By reading, no client can hold a drain off for ever in this way, since the second wait has the gate shut.
