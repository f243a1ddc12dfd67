# With one site down, a clean restart could stop the service (partly open)

**How it showed.** With f = 1 and one site down for good, a second node was stopped cleanly and started. The service had no primary until `recover`, which breaks P47 and P48. Nothing was lost. There were three ways:

1. The third node's disk stalled for 2.5 s just as the second stopped.
2. The link between the two was down at the stop, and was then mended.
3. The second node started before its network was up, and was stopped again before it had reached the third.

**Found by.** A tester of the core promises, on real processes.

**Cause.** Without a quorum, a member can return only with [proof of its clean stop](../rejoin.md), which f other voters must have on their disks. In `consensus/group/proof.go`, `advanceStop` waits a second for them,
and not at all if they are down. That is the first two. In the third, `takeClaim` takes the claim off the disk at the start, and `Leave` does not put it back if the run never took its ID.

**Fix, for the first.** If exactly f other voters are up, a member that is about to stop asks each to write and sync a file, and waits up to ten seconds for that (`replica/member/holders.go`). The protocol is as it was.

**Cost.** Such a stop takes a round trip and a sync longer, or ten seconds longer if a disk hangs. Nodes have a new call, `replica.probe-disk`, and a file `stop-probe` of one byte. A node of 5eba9b2 refuses the call, and the stop goes on at once.

**What remains.** The second and the third, and a stall that begins after the probe or outlasts it. We have not attempted these. Their cures belong in `proof.go`, where a mistake lets an old disk vote,
so each needs a long run of the simulation. Left to try, by reasoning only:

- Let `advanceStop` wait for as long as the shutdown may take, if the group has no quorum without the member. That covers any stall or cut that ends by then, and would replace the probe.
  It must not hold up the last nodes of a cluster that is being shut down. For that reason the probe does not wait for a node that is down.
- Let `Leave` put the claim back if the run never took its ID, and has changed nothing that the claim is about. If its hello has used the proof up, the next run is denied, as now.
- A link that stays down through the whole stop seems to have no cure. No other node has heard of the stop, so the disk looks like an old copy of itself.

**Tests.** `TestACleanStopWaitsForAStalledDiskWhileOneSiteIsDown`. Expected to fail: `TestACleanStopOutlivesAStallThatBeginsWithinItWhileOneSiteIsDown`,
`TestACleanStopOutlivesABrokenLinkWhileOneSiteIsDown` and `TestTwoCleanRestartsInARowSurviveWhileOneSiteIsDown`.
