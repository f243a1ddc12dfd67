# A reader answered without its sidecar

**How it showed.** By reading, and then in a test. If a reader's sidecar dies, the app beside it can answer the reads that it has, with an error or an empty list, before it is killed too. The primary would have answered them rightly.

**Found by.** Not recorded.

**Cause.** Only an answer without a length was checked for a death.

**Fix.** A reader's answer is dropped if any of its containers has begun to exit, where the spec has sidecars or the status is a 5xx. The read goes elsewhere.

**Cost.** A read of `/proc` for each container, for each such answer.

**Tests.** `TestAReadersAnswerIsDroppedIfItsContainersWereEnding`.

**Review.** An independent review killed a real sidecar five times beneath a busy reader. That gave six answers of 500 before the fix, and none with it.
