# A node that had run an older program kept records without their newer fields

**How it showed.** eb61d048 ran for four seconds in a cluster at version 3, and was refused. Once that node was upgraded, it served a private service to the public, and sent every key of a service with instances to one state.
It also erased a tenant's limits on instances, for the whole cluster.

**Found by.** An independent test of upgrades at 60fc4d91.

**Cause.** The old program cached each record without the fields that it did not know. A mirror took etcd's record only at a higher revision. For tenants the tie went by bytes, and the winner was merged into etcd.

**Fix.** Of two forms of one revision, the longer is kept, in mirrors and in merges. That also mends caches that are already stripped, and a rebuilt catalog that a stripped mirror reaches first.
The node's own cached record says which program wrote the cache. If the cluster has left that program behind, gateways refuse until they have read an open catalog.
Letting etcd win every tie was rejected, since etcd may hold the stripped form.

**Cost.** A node that missed a whole upgrade serves nothing until it has reached the catalog once. A limit that every disk has lost must be set again.

**Tests.** `TestRecordsThatAnOlderProgramHasStrippedGetTheirFieldsBack`, `TestStrippedRecordsThatReachARebuiltCatalogFirstGetTheirFieldsBack`, `TestAnOlderProgramsCacheIsServedOnlyWhileTheClusterIsAtItsVersion`.
