# A revocation in a sealed catalog undid a tenant's later changes

**How it showed.** A rebuilt catalog had only an old record of a tenant, and tokens were revoked there. When the missing node
returned, a token that only it knew was gone. So would newer terms have been.

**Found by.** Reading, and then a test of the catalog.

**Cause.** Each revocation counted as a revision, so the old record overtook the later one. Also, only the node's mirror was asked
whether the catalog was sealed. A command that began while the catalog was down could make any change once it was back.

**Fix.** A revocation in a sealed catalog keeps the revision, and so does a merge that applies one. etcd itself is asked for the seal.

**Test.** `TestASealedCatalogOnlyRevokesTokensAndThatUndoesNoLaterChange`.
