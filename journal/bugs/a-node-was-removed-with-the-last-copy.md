# A node was drained and removed with a service's last copy

**How it showed.** An outage left one backup, and `recover` went on from it. Its disk was then lost, and the other members came back with theirs.
`node drain` said that the old primary held nothing, and `node remove` revoked it. `recover` then found no copy.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A drain asked only about the present incarnation of each service in the answering node's mirror, and about what had been set aside.
The files of an incarnation from which a recovery may still begin are neither. Nor are a rival's while a name is contested, nor those of a service that the mirror lacks.

**Fix.** A drain ends by asking the node what it has on its disk (`admin/kept.go`). It fails unless each incarnation there was deleted, or has a primary and no member at that node.
It also fails for queued writes of a service that the mirror lacks, and tells of what such a service has set aside.
If the node cannot say, the drain fails while any service that was just recovered, or is contested, has no primary.

**Cost.** Such a drain takes 8 s to fail, and the operator must mend the service or use `node revoke`. There is one new call between nodes.
A node that is dead or not yet upgraded cannot answer it, and is still removed if the recovered service has a primary, or if [no other live node has the service's record](a-dead-node-was-removed-with-a-service-that-the-catalog-lacked.md).

**Tests.** `TestADrainDoesNotCallTheNodeWithTheLastCopyEmpty`, `TestANodeListsTheCopyThatARecoveryMayStillNeed`.
