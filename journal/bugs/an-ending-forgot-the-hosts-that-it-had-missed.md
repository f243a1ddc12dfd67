# A deletion or a recovery forgot the hosts that its node had missed

**How it showed.** A node missed the deploy that gave a service a host. The catalog's data was lost, and the service was deleted or recovered through that node before any leader had written its record back.
Another service could then take the host, and its deploy succeeded while a cut-off node still led that host to the first.

**Found by.** A developer, by reading what [an earlier fix](a-leader-forgot-the-deploys-that-it-had-missed.md) had left over. A test of the catalog confirmed it.

**Cause.** Only a leader told the catalog of missed deploys. A deleted service has none, and a recovery dropped the number of the release from which to count them.

**Fix.** A deletion or a recovery that goes on from a record which the catalog has lost lists [*any* host as given up](a-host-was-forgotten-with-its-release.md), since nothing says how old that record is.
A recovery also keeps the record's release, so that the new primary lists the hosts of all later deploys in its history. That covers a catalog which was restored.

**Cost.** A new field in a record, which earlier versions ignore. If such a deletion or recovery does not reach all nodes, every deploy, of any tenant, serves but exits 4 until one does. To revoke the nodes that are lost for good ends that.

**What is left.** If the catalog was restored and the node is as far behind, a deletion before the primary has told the catalog of its release still forgets those hosts:
`TestADeletionAfterARestoreForgetsNoHostThatOnlyACutOffNodeKnows` is expected to fail. By reading, so does a recovery from a copy that has missed them too.
With the service's members and the nodes that know cut off, all that can be reached is just as it would be had there been no such deploy.
The only cure is then to doubt all hosts at every deletion, which would let any tenant fail the others' deploys while a node is down.

**Tests.** `TestAnEndingFromAnOldRecordForgetsNoHostThatItMissed`, `TestARecoveredCopyNamesTheHostsThatARestoredRecordHasMissed`.

**Review.** On real processes, a recovery and a forced deletion just after a rebuild, with two nodes down, each made later deploys exit 4. That ended when those nodes returned, or were revoked.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
