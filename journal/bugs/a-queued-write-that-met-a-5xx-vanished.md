# A queued write that met a 5xx vanished

**How it showed.** A backlog of 200 writes was delivered as a sleeping app opened its port. The app answered 503 to all, and none was saved or listed.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Any answer counted as a delivery. So did `answer-gone`, which says nothing of what the answer was.

**Fix.** A 5xx, 408 or 429 ends the write as `app-failed`, and `answer-gone` as that. Both are kept with their bodies. After a 502, 503 or 504 the holder pauses, so most of a backlog waits for the app. It does so for 15 s at most, or such writes would hold up all others.

**Cost.** A holder that was away for longer than answers are kept may list writes that ran well.

**Tests.** `TestAQueuedWriteThatMeetsA5xxIsSavedOrListed`, `TestWritesThatAnAppTurnsAwayAreListedAndTheRestWait`, `TestWritesThatAnAppAlwaysTurnsAwayHoldUpNoOthersForLong`, `TestAWriteWhoseAnswerNoHolderSawIsListed`.

**Review.** An independent review ran `queue-refused` of the check, which holds. By reading, a holder of 5eba9b2 still drops such a write, and has the others drop it, until it is upgraded.
