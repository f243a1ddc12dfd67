# A node that had only just been cut off said that a new service did not exist

**How it showed.** A node's link to the catalog fell silent, and a service was deployed. For up to six seconds the node answered 404 for it, if it still reached some peer but not the one that deployed.

**Found by.** A review of [the fix for a node that was away](a-node-that-was-away-denied-a-service.md).

**Cause.** A mirror counted as current until its next probe had failed.

**Fix.** Before a gateway or a name server denies a host, `Catalog.CatchUp` asks etcd for its revision, in a linearizable read, and waits until the mirror has come as far. The host is then looked up again.
If that takes over four seconds, the answer is 503 or SERVFAIL. No request for a host that the node knows waits for any of this.

Strangers choose how often a node denies a host. So all who wait at a node share one question, a cluster asks at most 500 a second, and beyond 4,096 who wait at one node the rest get 503 at once.

**Cost.** A 404 `unknown-service` or an NXDOMAIN takes a round trip or two to the catalog, and up to twice that if a question is already on its way. Under a flood of unknown hosts, a node of a cluster of N waits another 2N ms between questions,
so in one of some 2,000 nodes many of those answers become 503.

**Tests.** `TestANodeThatHasOnlyJustBeenCutOffDeniesNothing`, `TestAHostIsLookedUpAfreshBeforeItIsDenied` and `TestAMirrorThatHasCaughtUpHasAllThatCameBefore`.
