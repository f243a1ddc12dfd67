# Two voters stayed at one site, and `status` said redundant

**How it showed.** With f = 1 and the catalog down, two nodes were off for a while, one after the other. The group was left with four voters, two of them at one site, and `status` called it redundant.
That site was then lost, and the service stopped. With the catalog up, the same happened if the site was lost in the middle of a drain.
With one node at each site, a dead voter kept its vote beside its replacement. `status` said redundant then too, and one more loss stopped the service.

**Found by.** A tester of every promise, on real processes.

**Cause.** A vote passes in two changes: a promotion, and then a demotion. The second can wait for the catalog (I8), and the first went ahead regardless. A quorum is then three of four, so it needs the shared site.
A move within a site made its promotion before a handover that may wait for minutes. And `status`, the metric and the mover each counted working sites or voters against 2f+1, whatever the quorum was.
Four voters need three, so with one of them down they can lose no other.

**Fix.** The mover gives no vote beside a voter that could not lose its own at once, by a promotion or in a handover. If it finds a group in that state, as an earlier version or a leader without a copy may leave it,
it takes back the vote that can go, after a handover if that is the primary's. A move within a site passes the vote with the handover. All three counts are now `mover.QuorumSurvives`.

**What is left.** The commit or two between the changes. With 2f+1 sites, no order of single changes avoids it. Take f = 1, and a vote that passes from b1 to b2:

- Promote first, and the voters are a, b1, b2 and c, which need site b.
- Demote first, and they are a and c, which need both of those sites.
- Do both in one change, and a with b1 is a quorum before it, and b2 with c after it. They have no member in common, so writes could be lost.

Joint consensus would do, since the old voters and the new each outlive any one site. It was not tried: it needs a new format of configuration, and a second quorum in elections, leases, proofs of clean stops and recovery,
where a mistake loses writes, and this bug loses none. Nor was passing the vote through a spare site. That takes a further site and a further replacement, of the f that a group may make without the catalog.

**Cost.** Without the catalog, once f voters have been replaced, a copy beside a voter gets no vote and does not become the primary, unless no other copy can. `status` says so.
A move within a site holds writes for one more commit.

**Tests.** `TestASiteGetsNoSecondVoterWhileTheCatalogIsDown`, `TestNoVoteGoesBesideOneThatMustStay`, `TestASecondVoterAtASiteGivesWayToOneThatMustStay`, `TestAVotePassesWithinASiteOnlyWithTheHandover`,
`TestAServiceIsRedundantOnlyIfAQuorumOutlivesAnySite`.

**Later.** A group now [outlives that site](../passing-votes.md).
