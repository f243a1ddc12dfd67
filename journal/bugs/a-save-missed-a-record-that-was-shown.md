# A save missed a record that was already shown

**How it showed.** `TestNodesKnowTheirPeersAsSoonAsTheClusterIsUp` failed once on a crowded machine: after a power cut with the catalog gone, one node never became healthy.

**Found by** reading, after that failure. Its logs were not kept, so this is a cause that fits, and not a proved one.

**Cause.** The watch put a record in the mirror, and only then told the cache. A list of nodes that was made in between named the new peer, saved nothing, and returned.

**Fix.** A save first waits for the records that are between the two.

Test: `TestASaveCoversARecordFromTheMomentThatItIsShown`.
