# Nodes shed what planners wanted where it was

**Found by** a review, and shown with the pure packages. No cluster was seen to do it.

**Cause.** The node and the planner each had rules that the other did not know.

- A disk that was 57% full sent copies to another site's empty one. The planner avoids a disk only above 80%, so it was free to put them back ten minutes later, and so on for ever.
- A shorter delay counted as a gain. So a node whose alarm rang for any reason moved services that were no load on it.
- Every copy was priced as a backup, which is best near its primary. A spare one on another continent could be moved next to the primary.
- A service with all five of its copies could be given a sixth.

**Fix.** A disk below 80% is no reason to leave a site, and a shorter delay is no gain. A spare copy stays at its site. Only a service whose limit is f+1 passes it.

**Gain, simulated.** On 70 sites (`balancesim -fleet edges -seed 11 -seeds 3`) copies fell from 366–389 an hour to 63–102, and the worst heir from 85–90% to 81–86%. On 32 machines little changed.

**Cost.** A new site's empty disk takes sleepers only from disks above 80%, and those stop at 80% and not at 70%.

**Tests.** `TestACopyLeavesItsSiteForADiskOnlyIfThePlannerWouldNotPutItBack`, `TestANodeMovesNothingOnlyToShortenADelay`, `TestOnlyACopyThatTheGroupNeedsLeavesItsSite`, `TestAReliefPassesTheLimitOnCopiesOnlyIfThatAllowsNoSpare`.
