# A short cut-off cost a working copy

**How it showed.** Six seconds into a cut-off of 20 s, the planner dropped a copy in Asia and began 8 GiB on the new primary's only near voter. The node came back, that copy was dropped, and Asia's was made again.
After a power loss it likewise gave up Seoul's copy, only to build it again a minute later.

**Found by.** Two whole days on separate machines.

**Cause.** A replacement began once doing without had cost a copy's price, which at a peak takes seconds. That price left out the copy that made way, the load on the voter, and the chance that the node returns.

**Open.** Waiting for the absent copy cured it, but slowed the replacement of one that is really lost, and [was taken out](../after-a-failover.md).
