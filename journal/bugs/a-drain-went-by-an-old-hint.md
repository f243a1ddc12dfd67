# A drain went by an old hint

**How it showed.** A service had no primary, and had been repaired onto a node while the catalog could not be told. `node drain` said that this node held nothing, so `node remove` would have revoked what might be the last copy.

**Found by.** Not recorded.

**Cause.** Without a primary, a drain believed the catalog's list of members alone.

**Fix.** It then waits if the catalog, any member or the node itself says that the node is a member.

**Cost.** One call to the node for each such service, at each look. A node that is down, and that nobody within reach lists, still passes for empty.

**Tests.** `TestADrainDoesNotGoByTheCatalogsHintAlone`.

**Review.** An independent review read the fix and the code around it, and found nothing.
