# A dead node was called empty, though it had a service that the catalog lacked

**How it showed.** A node that was off had a service's only copy. Neither the catalog nor the node that answered the command had that service's record, and the drain succeeded. `node remove` would then revoke the node.

**Found by.** A developer, among what [an earlier fix](a-node-was-removed-with-the-last-copy.md) had left, against a real catalog.

**Cause.** Only a leader writes a lost record back, and this service had none. If the node could not be asked, the drain went by one mirror.

**Fix.** It then asks all live nodes which of their records list that node, and fails if one is of a service that it does not know.

That left a record which only the dead node had. Nothing tells such a node from any other that is dead, so no drain now calls a node empty that it could not ask.
It moves the members that are known, and then fails. `node revoke` is how an operator gives up what may be left, as for every other doubt about a node.

**Cost.** One new call between nodes, which those of 5eba9b2 do not answer. `node drain` and `node remove` exit 1 for a node that is down or runs 5eba9b2, after a further wait of 2 or 8 seconds.
To be rid of a dead machine takes `node drain` and then `node revoke`. A drain that a node of 5eba9b2 carries out makes no such check.

**Tests.** `TestADrainOfADeadNodeHeedsRecordsThatOnlyOtherNodesHave`, `TestADrainOfADeadNodeHeedsARecordThatOnlyThatNodeHas`, `TestADrainDoesNotCallANodeEmptyThatIsTooOldToSay`.
