# A short cut-off cost a working copy

**How it showed.** Six seconds into a cut-off of 20 s, the planner dropped a copy in Asia and began 8 GiB on the new primary's only near voter. The node came back, that copy was dropped, and Asia's was made again.
After a power loss it likewise gave up Seoul's copy, only to build it again a minute later.

**Found by.** Two whole days on separate machines.

**Cause.** A replacement began once doing without had cost a copy's price, which at a peak takes seconds. That price left out the copy that made way, the load on the voter, and the chance that the node returns.

**Fix.** While its region has another copy, an absent one is waited for until it counts as lost, and then gives up its own place ([the figures](../after-a-failover.md)).

**Tests.** `TestAShortAbsenceCostsNoCopyWhileItsRegionHasAnother` and `TestABusyRegionsLostCopyMakesWayForItsOwnReplacement`.
