# A node that had heard half of a new deploy refused the service until the catalog returned

**How it showed.** `TestAMemberThatMissedItsEndStopsWithoutTheCatalog` failed once. A node was paused through a deletion and a new deploy, and resumed while the catalog was down. It answered 503 "the service is being deployed" for the rest of the test. Nothing was lost.

**Found by.** A full run of the tests.

**Cause.** Its connection to the catalog still held the first changes, and not the last. [Peers passed on a record](members-never-heard-of-a-recovery-from-their-peers.md) only if it stopped an incarnation, and those changes had already done that.

**Fix.** A node also takes a peer's ready record if its own shows that very incarnation as being deployed, or the deletion from which it follows.

After a deletion that record is hearsay, so only its name leads to it. The first form of this fix took it for an ordinary record, and a tester of the fix showed that a stale peer could then give a live service's host back to a deleted one, which acknowledged writes.

**Cost.** At such a node the new service's other hosts get 503 until the catalog returns.

**Tests.** `TestANodeThatHasHeardHalfOfANewDeployHearsTheRestFromItsPeers`, `TestAPeersRecordThatFollowsADeletionTakesNoHost`.
