# A move stopped a streamed write that was still at work

**How it showed.** An import that reported its progress was stopped half way at `limits.request_timeout`.

**Found by.** It was a known limit.

**Cause.** Nothing told it from a subscription by `POST`, which never ends.

**Fix.** A move, a deploy or a stop goes on waiting while files change in each such period, for up to five minutes. Other writes run meanwhile.
If the write falls overdue while they are being held, they are let in again, and the move waits likewise.

**What remains.** Until then they are held, and refused after ten seconds: `TestAMoveThatOverlappingWritesDelayRefusesNoOther` is an expected failure. With the gate always open, long writes that keep overlapping would hold off a move for ever.

A write that changes no file for a whole timeout is still stopped: `TestAMoveWaitsForAStreamedWriteThatChangesNoFileForAWhile` is an expected failure.
We built the plain cure, which waits for every streamed write. That test passed, and `TestAMoveWaitsForAStreamedWriteWhileFilesChange` failed, since an idle subscription by `POST`
then holds up a move for five minutes (P41). The two make the same calls until the write goes on, so it was not kept.

**Cost.** In a service with other writes, a subscription by `POST` can delay a move until it is five minutes old.

**Tests.** `TestAMoveWaitsForAStreamedWriteWhileFilesChange`, `TestAMoveWaitsForAStreamedWriteThatFallsOverdueInItsDrain`.

**Later.** [That cure was kept](a-move-stopped-a-silent-streamed-write.md), and the test of changing files deleted.
