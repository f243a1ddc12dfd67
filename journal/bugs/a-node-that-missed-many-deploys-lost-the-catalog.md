# A node that had missed many deploys did not follow the catalog again

**How it showed.** A node was cut off from the catalog, and not from its peers, during 240 deploys. The catalog's leader
was 150 ms away. After the link had healed, the node lost one member of the catalog after another until it was restarted.

**Found by.** A measurement of how a cluster grows, on real processes.

**Cause.** Peers had told the node of each deploy. Before it followed the catalog again, it checked that the catalog had
those records, with one round trip for each name, and all within the 30 seconds of one load.

**Fix.** The check reads 128 names at a time, and each batch has its own time limit.

**Test.** `TestANodeThatMissedManyDeploysFollowsAgainAfterFewRoundTrips` counts round trips at a relay. It counted 511 for
400 deploys before the fix, and allows 100.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix. The load now checks no names, and the test stays.
