# A rebuilt or restored catalog forgot who owns what

**How it showed.** At a node with a new disk, a revoked token deleted a service, and after a rebuild no tenant's token worked. Another tenant could take a host. Drains were forgotten, and so was which invitations had been used.

**Cause.** Only services' records, tombstones and revoked nodes were written back, and a host's claim only with its service's record.

**Fix.** Every mirror writes back tenants and drains (`catalog/owed.go`). A tenant's record lists its last 256 revoked tokens, so that even a higher revision from a restored catalog brings none back, and drains are counted.
A host that a mirror knows to be held is not given away, and one that two tenants claim leads to neither. Mirrors remember used invitations.

**Cost.** One more field in each kind of record. Drains are counted only once every node is upgraded. A node with an empty disk still believes a restored catalog until some node that knows better has reached that.

**Tests.** `TestARevokedTokenStaysRevokedAfterTheCatalogIsRestored`, `TestARevokedTokenStaysRevokedInALaterRevision`, `TestTenantsOutliveARebuiltCatalog`, `TestDrainsOutliveARebuiltCatalog`, `TestAnInvitationStaysUsedInARebuiltCatalog`,
`TestAHostKeepsItsTenantWhileTheCatalogIsRebuilt`, `TestAHostThatTwoTenantsClaimLeadsToNeither`.
