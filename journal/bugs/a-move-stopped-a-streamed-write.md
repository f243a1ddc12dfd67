# A move stopped a streamed write that was still at work

**How it showed.** An import that reported its progress was stopped half way at `limits.request_timeout`.

**Found by.** It was a known limit.

**Cause.** Nothing told it from a subscription by `POST`, which never ends.

**Fix.** A move, a deploy or a stop goes on waiting while files change in each such period, for up to five minutes. Other writes run meanwhile.
Once they are being held, it does not wait, since they would be refused: `TestADrainWaitsForAStreamedWriteThatIsOverdue` is an expected failure.

**Cost.** In a service with other writes, a subscription by `POST` can delay a move until it is five minutes old.

**Tests.** `TestAMoveWaitsForAStreamedWriteWhileFilesChange`.
