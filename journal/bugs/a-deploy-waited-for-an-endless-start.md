# A deploy waited for a start that never ended

**Found by** a review.

**Cause.** A deploy compares the new release's start with the old one's, and waits for that to be healthy or to fail. Since [a start may go on past its time](../uncut-starts.md#a-start-that-runs-out-of-time), it need do neither.
After a failover to a start that had called out and hung, the correction stayed pending for ever, and so every other deploy and `stop` was refused.

**Fix.** Whoever waits for a first start, or for a healthy app, stops waiting once the start is overdue.

**Tests.** `TestACorrectionReplacesAStartThatHasCalledOutAndHangs`, `TestAStartThatHasCommittedForACallIsNotKilledForItsTime`.
