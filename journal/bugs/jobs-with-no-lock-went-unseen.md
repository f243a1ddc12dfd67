# Jobs with no lock went unseen

**How it showed.** By reading, and then in tests. Live readers were shown the first step of a job that holds no lock, in three cases where Driftwell had the means to know.

**Found by.** Not recorded.

| Cause | Fix |
|---|---|
| Any lock that was taken before the last report excused the next change. So in an app on SQLite, the first step after each write was missed. | Only a lock that was held at the last cut, or taken since, excuses one. |
| A truncation, or a change of mode or owner, was not counted as a change. So a job that began by emptying a file was missed. | They count. |
| What a WebSocket's message did during a write passed for the write's work. | Once a run has had a WebSocket, a change with no lock bars live readers until the next start. |

**Cost.** An app that has WebSockets and writes without file locks gets snapshots in place of live readers.

**Tests.** `TestAnEarlierLockDoesNotHideAJobThatHoldsNone`, `TestAPrimaryCountsTruncationsAndChangesOfAttributes`, `TestWhatAWebSocketsMessageDoesDuringAWriteIsNotShown`.

**Review.** An independent review looked for false bars, and saw none with Quaystall at up to 500 writes a second, through checkpoints, moves, a power loss and sleep.
