# A recovered service acknowledged a deploy on one copy

**How it showed.** After `recover`, while the second copy was still being made, a deploy, a change of secrets and `placement pause` all succeeded. The loss of one disk could then undo them.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Only requests and `exec` waited for copies at f+1 sites. A release needed just f+1 members that could fetch its image, with or without a vote or a copy.

**Fix.** An order to the planner is refused until then. A release is not acknowledged, but it does go ahead, since it may be the one that allows the `sites` that the group needs.

**Cost.** Such a command fails if the copies take over ten seconds more, and must be repeated.

**Tests.** `TestARecoveredServiceAcknowledgesNoCommandOnOneCopy`.
