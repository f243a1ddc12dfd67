# A rebuilt or restored catalog forgot who owns what

**How it showed.** At a node with a new disk, a revoked token deleted a service, and after a rebuild no tenant's token worked. Another tenant could take a host. Drains were forgotten, and so was which invitations had been used.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Only services' records, tombstones and revoked nodes were written back, and a host's claim only with its service's record.

**Fix.** Every mirror writes back tenants and drains (`catalog/owed.go`). A tenant's record lists its last 256 revoked tokens, so that even a higher revision from a restored catalog brings none back, and drains are counted.
A host that a mirror knows to be held is not given away, and one that two tenants claim leads to neither. Mirrors remember used invitations.

**Cost.** One more field in each kind of record. Drains are counted only once every node is upgraded.

**Tests.** `TestARevokedTokenStaysRevokedAfterTheCatalogIsRestored`, `TestARevokedTokenStaysRevokedInALaterRevision`, `TestTenantsOutliveARebuiltCatalog`, `TestDrainsOutliveARebuiltCatalog`, `TestAnInvitationStaysUsedInARebuiltCatalog`,
`TestAHostKeepsItsTenantWhileTheCatalogIsRebuilt`, `TestAHostThatTwoTenantsClaimLeadsToNeither`.

**Review.** An independent review found that a node which had missed a revocation believed a restored catalog until another had written to that. It now asks the live nodes at a tenant's first call, and again until most have answered
(`TestANodeAsksItsPeersBeforeItBelievesARestoredCatalog`). That costs the call one round trip, and is not done during an upgrade from 5eba9b2.
If no node that knows can be reached, nothing differs from a cluster in which those nodes are down and the token is valid. That includes the moment before a starting node has connected to its peers.
To wait for most nodes would not be enough, since a revocation needs only the catalog, and the list of nodes is restored too. That case was [closed later](a-revoked-token-worked-while-all-who-knew-were-down.md).

A second review found that a node asked only once in its life, so one that had served the tenant before it missed the revocation still believed the restored catalog. It now asks again
after each new connection to the catalog (`TestANodeAsksItsPeersAgainOnceItHasBeenWithoutTheCatalog`), at the cost of one more round trip for each tenant.
