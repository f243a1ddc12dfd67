# A node that knew only of an earlier deletion revived a deleted service

**How it showed.** A name had been deleted, deployed again and deleted again. A node without the catalog knew only of the first deletion. It led the name to a member that had not heard of the second, whose writes were later erased.

**Found by.** A tester of [the fix for half a deploy](a-node-heard-half-of-a-new-deploy.md), on real processes. Its two siblings were found by reading.

**Cause.** A node that showed a deletion took a peer's later record only if that was ready. So it declined the second deletion, and then took the deleted service from the one peer that still had it.

The siblings: a record was not offered again when its deploy finished, so a node could go on saying that the service was being deployed. And hearsay that was offered to a peer counted there as an ordinary record, and could take a live service's host.

**Fix.** A node takes any record that follows the deletion that it shows, as hearsay unless it is a deletion too. A record is offered again when it becomes ready. An offer says whether it is hearsay.

**Cost.** One more field in a call between nodes. If the old member's offer comes first, the name still leads to it until the node reaches a peer that knows better, as for [any member that is cut off through a forced deletion](members-never-heard-of-a-recovery-from-their-peers.md).

**Tests.** `TestANodeThatIsToldOfASecondDeletionDoesNotReviveTheService`, `TestANodeThatKnowsOneDeletionHearsFromItsPeersOfAllThatFollows`, `TestARecordIsOfferedAgainWhenItBecomesReady` and `TestHearsayThatIsPassedOnTakesNoHost`.
