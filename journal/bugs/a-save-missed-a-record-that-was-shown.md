# A save missed a record that was already shown

**How it showed.** `TestNodesKnowTheirPeersAsSoonAsTheClusterIsUp` failed once on a crowded machine: after a power cut with the catalog gone, one node never became healthy.

**Found by** reading, after that failure. Its logs were not kept, so this is a cause that fits, and not a proved one.

**Cause.** The watch put a record in the mirror, and only then told the cache. A list of nodes that was made in between named the new peer, saved nothing, and returned.

**Fix.** A save first waits for the records that are between the two.

**That was not all.** The test failed again with this fix. A member of a new catalog that starts after the others begins a roll call, and a node that first reads the catalog meanwhile does not mark its cache as whole.
Such a cache is not used while the catalog is away. `dev up` now waits for that roll call to end. This too was found by reading, and fits without having been reproduced.

Test: `TestASaveCoversARecordFromTheMomentThatItIsShown`.
