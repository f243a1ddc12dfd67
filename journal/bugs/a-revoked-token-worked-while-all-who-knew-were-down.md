# A revoked token worked while all who knew of that were down

**How it showed.** After the catalog was restored, a node that had missed a revocation admitted the token if it reached no node that knew. So did one that had been cut off, and had found its peers again but not the catalog.

**Found by.** A reviewer of the fix for [a restored catalog](a-rebuilt-catalog-forgot-who-owns-what.md).

**Cause.** A revocation succeeded however few nodes had it, and a node admitted a token however few had answered. It was thought that a node could only refuse whenever any other was down.
That is so only for a revocation that a single node may hold.

**Fix.** `token revoke` and `tenant delete` succeed only once most nodes have saved the record, and can be repeated. A node admits a tenant only once half of the nodes have answered, since its present connection to the catalog began,
or in the last second if it has none. The two sets overlap. As with groups, that fails if the nodes in the overlap lose their disks too, or if nodes have joined that neither this node nor the restored catalog lists.

**Cost.** With most nodes down, a revocation takes effect but exits 4, and a node that has restarted or lost the catalog refuses tenants' commands. Operators' commands and requests to services are as before.
Without the catalog, a tenant's call can take one more round trip.

**Siblings.** A command gave up at the first node that refused its token, though only that node's clock might be ahead. It now tries others for a moment, so a wrong token fails a little later.
To create a token dropped all that had expired by that node's clock, for good. Now one is dropped only to make room.

**Tests.** `TestATokenStaysRevokedWhileAllWhoKnowThatAreDown`, `TestARevocationThatTooFewNodesHaveDoesNotSucceed`, `TestANodeWithoutTheCatalogLearnsOfARevocationFromItsPeers`, `TestANewTokenDropsNoneThatOnlySeemsToHaveExpired`, `TestACommandGoesOnPastANodeThatRefusesItsToken`.

**Review.** An independent review ran the real command with one, two and three of four nodes told, and then killed those. It failed, or else the token was refused (`TestARevocationEitherFailsOrBindsTheNodesThatMissedIt`).
It found that a node with an empty disk counted towards the half, though it knew nothing of the tenant. It no longer does (`TestANodeThatKnowsNothingOfATenantVouchesForNoToken`), until it has read the restored catalog.
The refusal is wider than was said: it meets any tenant whom the node has not served since it connected. Operators are never refused, and can revoke the nodes that are gone, so nobody is shut out for good.
