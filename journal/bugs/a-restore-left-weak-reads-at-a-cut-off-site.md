# A restore raised the level, and left weak reads at a cut-off site

**How it showed.** A restore took a service from `eventual` back to `linearizable`, and exited 0. A site that was cut
off went on answering with undone writes. A deploy of the same spec exited 0 too.

**Found by.** An independent test of the operator's commands at 60fc4d91.

**Cause.** A restore made none of a deploy's closing checks, and the restored history lacked the laxer release.

**Fix.** `History.Replacing` carries the replaced history's laxness over. The restore names the nodes that have not
heard and exits 4, and so does each later deploy until all have.

**Tests.** `TestARestoredHistoryRemembersTheLaxerSpecsThatItReplaces`.

**Cost.** Such a restore exits 4 while a node is down, though the service is restored.
