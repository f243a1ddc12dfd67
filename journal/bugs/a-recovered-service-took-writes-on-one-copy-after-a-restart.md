# A recovered service took writes on one copy after its founder restarted

**How it showed.** After a recovery the witness got its vote, and was then asked to make the second copy. The founder restarted before that was made, and acknowledged writes.

**Found by.** A reviewer of the fix for [`recover`](recover-lost-writes-that-had-survived.md).

**Cause.** A voter is marked as checkpointed from when it is asked to copy. Only the founder's first run knew not to believe that.

**Fix.** Until f+1 sites are marked, a member is marked only once it has its copy. So the configuration says it, whoever leads.

**Cost.** None.

**Tests.** `TestARecoveredServiceAcknowledgesNothingOnOneCopyAfterARestart`.

**Review.** An independent review read the fix and found nothing.
