# A retried deploy left out an image that no node had

**How it showed.** The node that had taken a deploy's image was killed while the members fetched it. The command went on at another node, and exited 4, where it used to succeed.

**Found by.** `TestADeploySurvivesAFaultInEachPhase`, half an hour after [images began to be left out](../quick-deploys.md).

**Cause.** A node took any image that the service's record names to be at its members. That of a pending release need not be.

**Fix.** A deploy that leaves out a new image says so, and the node then looks in its own store.

**Tests.** That one, and `TestAnImageThatOnlyAPendingReleaseNamesIsSentAgain`.
