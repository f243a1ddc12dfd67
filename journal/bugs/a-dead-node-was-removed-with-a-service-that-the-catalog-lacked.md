# A dead node was called empty, though it had a service that the catalog lacked

**How it showed.** A node that was off had a service's only copy. Neither the catalog nor the node that answered the command had that service's record, and the drain succeeded. `node remove` would then revoke the node.

**Found by.** A developer, among what [an earlier fix](a-node-was-removed-with-the-last-copy.md) had left, against a real catalog.

**Cause.** Only a leader writes a lost record back, and this service had none. If the node could not be asked, the drain went by one mirror.

**Fix.** It then asks all live nodes which of their records list that node, and fails if one is of a service that it does not know.

**Cost.** One new call between nodes, which those of 5eba9b2 do not answer. If no node that answers has the record, the drain still succeeds: that looks just like any dead node, whose removal must be possible.

**Tests.** `TestADrainOfADeadNodeHeedsRecordsThatOnlyOtherNodesHave`. `TestADrainOfADeadNodeHeedsARecordThatOnlyThatNodeHas` is expected to fail.
