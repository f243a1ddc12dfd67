# A primary without the store raised no alert

**Found by.** A review of the defaults at 60fc4d91.

**How it showed.** Only `status` told of it, and only if another member's node had the flag. There was no event and no metric.

**Cause.** A node without `--archive` could not know that its cluster has a store.

**Fix.** Nodes list that in the catalog. Such a leader reports a growing lag, and the event `archive-halted`.

**Test.** `TestALeaderWithoutTheClustersStoreSaysSo`.

**Cost.** A field in a node's record. The service is still not archived until its primary moves.
