# A gateway's old record opened a private service

**How it showed.** A node missed the deploy, and came back without the catalog. A stranger read and wrote through it.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** Only the gateway's lookup read `private`.

**Fix.** Gateways mark the public's requests, and a member of a private release refuses those. A gateway that has been told so serves nothing from its cache and queues nothing. It sends each request to the primary, and so learns when the service is public again. A holder refuses a new queued write if its own record is private.
A site that has heard nothing still serves its old state at weak levels, and f+1 such sites can queue a write.

**Tests.** `TestAMemberOfAPrivateReleaseRefusesThePublic`, `TestAGatewayWithAnOldRecordOpensNoPrivateService`, `TestAHolderTakesNoNewWriteForAServiceThatItKnowsToBePrivate`.

**Cost.** About 20 bytes in each forwarded request. A gateway of an earlier program sets no mark.
