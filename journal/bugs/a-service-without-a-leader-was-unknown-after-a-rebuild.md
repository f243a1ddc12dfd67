# After a rebuild of the catalog, nodes with new disks never knew a service that had no leader

**How it showed.** Two of three machines lost their disks, and the catalog was rebuilt as the guide says. The third had the service's record and every write. Yet `list` was empty, `status` and `recover` said that there was no such service,
`nodes --wait` succeeded, and the other gateways answered 404, for good. `restore` took the name for a free one.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Only a leader writes a record back, since a mirror on an old disk would vouch for former members. A service that needs `recover` has no leader. The command's node went by its own mirror and etcd.

**Fix.** Mirrors still write no ready record back, but nodes now ask each other.

- Before a node calls a name unknown or free, or plans a recovery, it asks all live nodes for their record. `list` first asks them all which records etcd has lost. For its gateway, each node asks two others that every second.
  Before its gateway or name server denies a host, it also asks each live node that it has not yet asked for that purpose, and waits for the answers.
- The answers are merged first, so any node's tombstone prevails. A ready service that the catalog has shown gives way only to an incarnation that has come from it.
- What a node learns so is *hearsay* until etcd shows as much, even across a restart. It is passed on only [to stop another incarnation](members-never-heard-of-a-recovery-from-their-peers.md), and does not let the node's list of nodes count as whole in an inquiry.
  Its own hosts, which it may have given up, stay with any service of [the same tenant](a-lost-services-host-went-to-another-tenant.md) that the catalog gives them to, and otherwise get 503.

**Cost.** Two new calls between nodes, and a field in the cache. Each node makes two small calls a second. `list`, a first deploy and a command for an unknown name wait for the slowest live node, for up to five seconds a round.

- Nodes of 5eba9b2 neither ask nor answer. If the survivor is one, put it first among the command's endpoints.
- While every node that knows a service is down, it is still unknown. By reasoning that cannot be mended: the node's disk is empty, and the catalog lists only itself, just as in a new cluster of one node, which must be able to answer 404.
  A node that is asked in the moment between registering and reading the rebuilt catalog, or whose answer is lost, is heard only in a later second's round.
- A node's first 404 waits for all live nodes, and becomes 503 after five seconds.
- If no live node has a deleted service's tombstone, and one has its old record, all now list it, as that one did. `delete --force` ends that.

**Tests.** `TestANodeWithANewDiskKnowsAServiceThatOnlyOtherMirrorsHave`, `TestAnOldMirrorDoesNotReviveADeletedService`, `TestANodeDeniesNothingUntilItHasHeardFromItsPeers`, `TestHearsayDisplacesNothing` and `TestHearsayVouchesForNothingUntilTheCatalogShowsIt`.
`TestANodeWithANewDiskDoesNotDenyAServiceWhoseNodesAreDown` is expected to fail.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
