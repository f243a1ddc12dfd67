# A tenant's store used up nodes' memory

**Found by.** An independent test of tenants at 60fc4d91.

**How it showed.** A listing with an endless key ended one node after another.

**Cause.** The S3 client decodes any response in memory, and listings had no bound.

**Fix.** [Bounds](../../test/input-bounds.md) on each response and listing. Surveys and pruning take segments a page at a time. Only the command reads registries, and never a node.

**Test.** `TestAHugeResponseFromATenantsStoreIsRefused`, `TestAnEndlessListingIsRefused`.

**Cost.** None was measured.
