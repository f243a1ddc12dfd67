# A deploy succeeded by another incarnation's history

**How it showed.** A service was deleted and deployed again while a broken release of it was pending. That deploy succeeded. A recovery that lost the pending release would have done the same.

**Found by.** Not recorded.

**Cause.** The command looked its release up by name and number, and took any state but `pending` and `failed` for success, even none.

**Fix.** It fails if the release is not there, or if the incarnation has changed and the release is another request's.

**Cost.** A deploy that had joined an equal one fails if the service is recovered meanwhile, though the release may go on.

**Tests.** `TestADeployDoesNotSucceedByTheHistoryOfAnotherIncarnation`.

**Review.** An independent review saw both cases of the test fail without the fix. In some 300 storms of deploys and faults, no deploy was wrongly said to be unknown.
