# A primary without the store archived nothing, in silence

**Found by.** An independent review of the defaults at 60fc4d91.

**How it showed.** By reading: a node without `--archive` archived nothing while it led, and nothing warned of it.

**Cause.** Only the primary's report spoke of the archive.

**Fix.** Each member says whether it would archive. `status` names the node, and `delete` is refused. The node may still lead.

**Test.** `TestAPrimaryWithoutTheClustersStoreIsNamed`.

**Cost.** None.
