# A restored catalog ended a node that had changed its site

**How it showed.** A node was drained and moved to another node's site, as the guide says. The catalog was then restored from before that.
The running node exited with status 2, and said to start it at its former site, where nothing would have checked its votes.

**Found by.** A review of [the fix that guards a change of site](a-node-took-its-vote-to-another-voters-site.md).

**Cause.** The node took the catalog's record for its present site, although its own cache had a later one.

**Fix.** A node's record counts its changes of site, and a node that registers goes by the record with the higher count.

**Cost.** A new field in a node's record, which earlier versions ignore. A change that 5eba9b2 made, or whose record it rewrote, is not counted. A restore from before such a change still ended the node, until [records said that they count](../data-of-version-1.md#the-site).

**The attempt.** A node that goes by its own cache when the counts are equal passes that test. It was not kept, since by reasoning a node whose disk has gone back to before such a change looks just the same,
and would take its votes to its former site unchecked. To exit is the lesser harm.

**Tests.** `TestARestoredCatalogUndoesNoChangeOfSite`.
