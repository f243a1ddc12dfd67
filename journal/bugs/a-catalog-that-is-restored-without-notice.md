# A catalog that is restored without notice denies a later service

**How it showed.** The catalog's disks were put back while every node that knew of a later service was down. Another node denied that service's name.

**Found by.** The project's own review of [the sealed catalog](../sealed-catalog.md).

**Cause.** The disks that can be reached are just as they would be after a mere restart.

**Tried.** A member that starts with data sealed the catalog. The test below then passed, once all of its nodes were started after its snapshot to lift that seal.
But `TestRestartsAndChangesSealNothing` failed: with one node down, a restart of the catalog stopped every deploy. A rolling upgrade makes such restarts, so it was not kept.

**Fix.** That attempt waited for all nodes, and stopped everything that a seal stops. A start now begins a roll call (`catalog/rollcall.go`), which waits for a majority of nodes that have kept their disks, and stops only the denying and the claiming of names.
A deploy exits 4 until half of the nodes have saved its claims, so the two sets meet, and the node in both seals the catalog. We did not make it a kind of seal, since each member's restart would then shut tenants out, and block `recover` just when most nodes are lost.
It runs at any member's start, as no member can tell whether the others restarted too. A session first makes its member mark that start, so no node uses it unawares.
At first a member marked its start only at its first write, and `sealed-rebuilt` then met a roll call after most nodes had been cut off. Members now mark it as soon as they have a leader.

`driftwell nodes` at first showed no roll call, so the guide to a restore could end while new names were still refused. It now names the absent nodes (`TestAnOperatorIsToldWhomARestartedCatalogWaitsFor`).

**Cost.** A first deploy from a minority of nodes exits 4. With half of the nodes down, a member's restart stops new names until more return or an operator waives it. Each session takes one more round trip, and each start one small write for up to every node. None was timed.

**What remains.** A catalog that is found to have lost something is still sealed until all nodes have merged. An outside etcd marks no start. If most nodes go back with the catalog, nothing that answers knows more.

**Tests.** `TestACatalogThatIsRestoredWithoutNoticeDeniesNoLaterService`, `TestARestartedCatalogWaitsForMostNodesAndNotForAll`, `TestANewDiskDoesNotVouchForARestartedCatalog`, `TestAFirstDeploySucceedsOnlyOnceHalfOfTheNodesHaveSavedIt`.
