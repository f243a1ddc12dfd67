# A node took its vote to another voter's site

**How it showed.** A witness's node was restarted with the primary's `--site`, and no site was spare. The two went on committing by themselves.
That site was lost, and five acknowledged writes with it.

**Found by.** A tester of the operator's tools.

**Cause.** A member whose node has moved to another member's site is replaced, but votes until then, which may be for ever.

**Fix.** A node registers at another site than its record's only if no other node is there, or if it is drained and no service's record lists it.
One whose cache has another site starts no member until the catalog has agreed. One without a cache has no peers until then.

**Cost.** A change of site needs the catalog, and a drain unless the site is new. So to rename a site of several nodes, all but the first must be drained.

**What is left,** by reasoning. Nothing remembers a node's site if its disk and the catalog's data are both lost. And a leader that cannot reach the catalog
may give a drained node a member at the site that it has left. Such a member is replaced, as before.

**Tests.** `TestANodeTakesNoVoteToAnotherNodesSite`, `TestARebuiltCatalogLetsNoNodeTakeItsVoteToAnothersSite`, and `TestAGroupNoticesThatTwoOfItsVotersShareASite`,
which used to accept the move if the group replaced the member in time, and now demands that it is refused.
