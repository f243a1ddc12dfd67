# A drain succeeded though a live node had never heard of it

**How it showed.** One node reached all the others, but not the catalog. If that node was drained, the command said that it held nothing, and it went on passing its health check,
kept its dropped copy, and took a queued write as the only holder. If a primary was the one cut off, it later put a voter on the drained node.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The mark was only written to etcd. Services' and tenants' records were also given to the live nodes, but a node's was not.

**Fix.** A drain and its undoing give the mark to every live node, and fail if one does not have it within ten seconds.

**Cost.** One new call between nodes. In mid-upgrade marks are not counted, so they cannot be passed on, and the command fails until that node reaches the catalog.
A node of 5eba9b2 cannot say, and is taken to have heard. One that is down or cut off from the answering node still hears only from the catalog, but [can put nothing on the drained node](a-drained-node-took-a-new-copy.md).

**Tests.** `TestADrainReachesNodesThatHaveLostTheCatalog`, `TestADrainFailsIfALiveNodeCannotBeToldOfIt`.
