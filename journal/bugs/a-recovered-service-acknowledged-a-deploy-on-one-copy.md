# A recovered service acknowledged a deploy on one copy

**How it showed.** After `recover`, while the second copy was still being made, a deploy, a change of secrets and `placement pause` all succeeded. The loss of one disk could then undo them.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Only requests and `exec` waited for copies at f+1 sites. A release needed just f+1 members that could fetch its image, with or without a vote or a copy.

**Fix.** An order to the planner is refused until then. A release is not acknowledged, but it does go ahead, since it may be the one that allows the `sites` that the group needs.

**Cost.** Such a command fails if the copies take over ten seconds more, and must be repeated.

**Tests.** `TestARecoveredServiceAcknowledgesNoCommandOnOneCopy`.

**Review.** On real processes, with the second copy held back by a slow link, `deploy`, `secrets set`, `placement pause` and `rollback` all exited 0 at db7d3388. Now none does until that copy is there.
First deploys, restores, f = 0 and deploys with a site down are as before. `releases` still shows a release that is on one disk, since an operator needs it to mend the service.
A release that allowed other `sites` did not in fact go ahead, before or after, if the service had one member: its image had to reach f+1. Now it does if it keeps the image
(`TestADeployGivesARecoveredServiceTheSitesThatItNeeds`).

**A second fix.** Only a release that allows a site which the present one does not can help the group to grow. Any other is now refused before it is begun (`TestARecoveredServiceRunsNoNewReleaseOnOneCopy`). To ask only whether `sites` differs would have let through a new order, or a shorter list.
