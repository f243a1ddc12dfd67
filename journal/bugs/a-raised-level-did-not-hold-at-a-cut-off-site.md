# A level that a deploy had raised did not hold at a site that was cut off

**How it showed.** A deploy of `linearizable` exited 4, because Tokyo was cut off. The next deploy, of any change, exited 0, and Tokyo went on answering stale reads.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A deploy compared its spec only with the release just before it.

**Fix.** It compares with every release since the last that all nodes had heard of, which the history now marks. When the history forgets a release that could still matter, it marks the next.

**Cost.** A deploy that needed all nodes takes one more commit. The marks are two fields that 5eba9b2 ignores. After an upgrade, a service that has changed its routes in its last ten releases needs all nodes for one deploy.

**Tests.** `TestALevelThatADeployHasRaisedHoldsEverywhere`, `TestADeployWaitsForNoNodeOnceAllHaveHeardOfTheRaisedLevel`, `TestASiteMayGoByAnyReleaseSinceAllHaveHeard`.

**Review.** An independent review read the marks against rollbacks, unchanged deploys and forgotten releases, and found nothing.
