# Late word of one release covered the next

**How it showed.** By reading [an earlier fix](a-deleted-service-answered-for-the-next-of-its-name.md). A service's copies lose the right to answer alone, get it back, and lose it again while a node is cut off.
Word that all nodes have the middle release reaches the catalog only then. The service is deleted, and the next deploy of its name succeeds, though that node still answers from the old state.

**Found by.** Not recorded.

**Cause.** The second loss was not listed while the first was, so what had been heard of the first counted for both.

**Fix.** Each loss replaces the last, as that of a host does. It still names the earlier service, if the last did.

**Cost.** None.

**Tests.** `TestLateWordThatAllNodesHaveAReleaseDoesNotCoverTheNext`.
