# Members that missed a recovery or a deletion never heard of it from their peers

**How it showed.** A primary and its witness were cut off, and the service was recovered from the backup. The network healed while the catalog was down. Both groups then acknowledged writes and
gave different linearizable reads for as long as it stayed down, with all nodes connected. The old group's writes were then set aside. It was the same if the catalog had been rebuilt while the new primary was down.
After `delete --force` and a new deploy, those writes were erased.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A record was announced once, to the nodes that were live then. The news that a peer gets when it comes up was only of moves and forks within one incarnation.

**Fix.** Each node offers every peer an outline of the records that have ended an incarnation, and of the services of which it is a member: all of them when the peer comes up, and then each as it learns it,
so that news passes round a broken link. A call that fails is repeated. The peer asks for those that may stop what its mirror shows as running, and merges them as if the catalog had shown them.
So a name that was deployed twice is found out too, unless the two records have one key and ee1446f has dropped the ancestors of either.

**Cost.** Two new calls between nodes, and a goroutine for each live peer. A connection begins with about 60 bytes for each name that was ever deleted or recovered, or that the node has a member of.
A deletion, a recovery or the reuse of a name makes each node call each other once.
Nodes of 5eba9b2 neither tell nor are told. Each is tried again every ten seconds.

**What remains.** Old members still serve while they reach no node that knows, and for the two round trips that the news takes. The guides say so, but it breaks P1, P2 and P16.
Such a quorum gets the same messages as when the catalog and all other nodes are down, and then it must serve (P47, P51). Its writes are then set aside, [after `delete --force` too](a-write-after-a-forced-deletion-was-erased.md).

**Tests.** `TestAMemberHearsFromItsPeersThatItsIncarnationHasEnded`, `TestAMemberThatMissedItsEndStopsWithoutTheCatalog` and `TestAPeersOldRecordStopsNothing`.
`TestAQuorumThatIsCutOffDoesNotServeBesideItsRecovery` is expected to fail.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAQuorumThatIsCutOffServesBesideItsRecoveryAndThenSetsItsWritesAside`.
