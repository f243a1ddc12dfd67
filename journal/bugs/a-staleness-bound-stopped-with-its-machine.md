# A staleness bound stood still with its machine's clocks

**Found by.** The simulation of [stopped clocks](a-lease-outlasted-a-stopped-clock.md).

**Cause.** The bound was timed only on the copy's own clocks, all of which a hypervisor can stop.

**Fix.** A copy also notes the clock of another node at its site before it asks the primary, and reads that clock again after each read has arrived. If that node does not answer, the read goes to the primary until there is a new confirmation.

**Cost.** One round trip within the site for each such read, which reads share. A node that is cut off from its neighbour too stops serving at once.

**Left.** A copy that is alone at its site, or that is paused together with its neighbour. If it is cut off, no fix is possible. Otherwise only a trip to another site for each read would help, and that is what `linearizable` costs.

**Tried.** We built that trip for a copy with no neighbour. The expected failure passed, but a read then waited for the primary's reply, and `TestFreshnessRunsFromTheAskAndNoLonger` hung. It was not kept.

**Tests.** `TestAStalenessBoundRunsOutWhileAllOfAMachinesClocksAreStopped`, `TestAClockIsReadAfterEachCallerHasAsked`. No real guest was paused. Expected to fail: `TestAStalenessBoundRunsOutAtALoneNodeThatReachesItsPrimary`.

**Later.** A guest's clock [no longer counts alone](../trusted-clocks.md), and that test passes.
