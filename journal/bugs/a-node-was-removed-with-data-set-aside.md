# A node was removed with the data that it had set aside

**How it showed.** `node remove` revoked a node without a word, where `node drain` says to keep its disk, or fails for a `queue.unread`. The guide says that a removed machine can be handed on.

**Found by.** Not recorded.

**Cause.** It looked at only one of the three things that a drain reports.

**Fix.** It stops before the revocation in both cases.

**Cost.** An operator who does not need that data goes on with `node revoke`.

**Tests.** `TestANodeThatHasSetDataAsideIsNotRemoved`. The case of `queue.unread` has no test.

**Review.** An independent review added `TestANodeThatCannotReadItsQueueIsNotRemoved`. By reading, it found that `node revoke` or the advice given gets past each refusal, and that a dead node is removed whatever it has set aside.
