# A node took its vote to another voter's site

**How it showed.** A witness's node was restarted with the primary's `--site`, and no site was spare. The two went on committing by themselves.
That site was lost, and five acknowledged writes with it.

**Found by.** A tester of the operator's tools.

**Cause.** A member whose node has moved to another member's site is replaced, but votes until then, which may be for ever.

**Fix.** A node registers at another site than its record's only if no other node is there, or if it is drained and no service's record lists it.
One whose cache has another site starts no member until the catalog has agreed. One without a cache has no peers until then.

**Cost.** A change of site needs the catalog, and a drain unless the site is new. So to rename a site of several nodes, all but the first must be drained.

**What is left.** If a node's disk and the catalog's data are both lost, only other nodes' mirrors remember its site, and they take its new record as it comes.
On real processes, such a witness was started at the primary's site, and the two acknowledged writes with the third voter down. With the catalog's data kept, the node exited.
`TestANodeWithANewDiskTakesNoVoteToAnothersSiteAfterARebuild` shows it, as an expected failure.

**The attempt.** Mirrors wrote back every node's record after a rebuild, and not only those of nodes that had been drained. That test then passed, and the real node exited. But it still failed if the emptied node registered before any other.
It was not kept, since by reasoning it also lists nodes again that are gone for good, and lets a stale mirror list a node at a site that it has left. To try: have peers refuse a change of site that was not counted.

By reasoning, a leader that cannot reach the catalog
may give a drained node a member at the site that it has left. Such a member is replaced, as before.

**Tests.** `TestANodeTakesNoVoteToAnotherNodesSite`, `TestARebuiltCatalogLetsNoNodeTakeItsVoteToAnothersSite`, and `TestAGroupNoticesThatTwoOfItsVotersShareASite`,
which used to accept the move if the group replaced the member in time, and now demands that it is refused.
