# A cached response named no primary

**How it showed.** One of 14,834 responses lacked `Driftwell-Primary`. It was a cache hit at a node that had just restarted.

**Found by.** The black-box scenario `cached`, on its first run.

**Cause.** If the service's record names another primary than a cached response does, the gateway looks up that node's site.
Until a restarted node has heard from the catalog, it has an old record and no list of nodes, so it found no site.

**Fix.** The response then keeps the site that it came with.

**Test.** `TestAHitNamesThePrimarysSiteWithoutTheCatalog`.
