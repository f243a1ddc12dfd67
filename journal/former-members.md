# Former members

The word of every node no longer stands in for the catalog, and rosters are gone: [what replaced them](bugs/restored-machines-formed-a-second-group.md). This page has the reasoning up to then.

**The problem.** A service had left three nodes. They started together, one on an old disk, one on an empty one and one on the disk that it
had when it lost power, and elected a second primary. It took writes and won the gateways. With f = 0, one old disk was enough. An outside
check found it. The simulation could not have, because it counted a former member's disk among the f that may be harmed.

A [recovery](rejoin.md) asks all voters of the configuration that it knows, and trusts that at most f have forgotten. But nobody repairs the disk of
a node that has left, so any number of those can forget. The same goes for proofs of a clean stop: members that stop together hold each
other's, and copies of their disks vouch for each other for ever. Seen from inside, such a set is exactly a group whose members have all
restarted. No rule among themselves can tell the two apart, so somebody else must be asked.

## Options

| | Why not alone |
|---|---|
| Keep a record on the removed node | That was the old defence. It is on the very disk that goes back in time. |
| Go by the catalog's mirror | The mirror is on that disk too. Reading the catalog soon after the start was a race, and the recovery won it. |
| Read the catalog itself | A whole group must be able to restart without it. And its record lags: a group may move while it is down. |
| Ask every node | In a fleet some node is always down, so no f = 0 service could ever restart. |
| Tell a majority of nodes of each change, and ask a majority | The former members are part of both majorities. Each node would keep a record for every service. |
| Let the second group form, and make it lose when the two meet | It has acknowledged writes by then. |

## The choice

Ask both the catalog and every node, and go on if nobody knows a later configuration and *either* source is complete. `inquiry.go` in
`internal/consensus/group` decides, and `replica/inquiry` does the asking, in one call to each peer for all the services that wait.

The catalog's answer is complete only if a group cannot get far ahead of its record. So a leader keeps f+1 of the voters that the catalog
lists, and the asker must hear from those. This is the price: without the catalog a group can replace f voters and no more. The other way was
to let it move freely, and accept a second group whenever the catalog had missed a move and the present members were cut off. A delay was
preferred to a wrong answer.

A member that rejoins a working group asks nobody. Nor does one whose proof is held by members that have IDs, since each of those has either
run all along or passed this check. So only the restart of a whole group pays: a read of the catalog and a round trip to the farthest node,
up to 2 s more if a node is down, and 2 s more if the catalog is. If a node is down and the catalog may have just started, it takes 8 s.

[docs/guarantees.md](../docs/guarantees.md#former-members) lists what remains possible.

## Every node, and not all but f

At first a group could go on without the catalog if at most f nodes were silent, since one of 2f+1 present voters would have answered. But old
disks do not know the nodes that joined later. A service moved from a, b and c to d, e and f. The first three returned on disks that listed
only a to d, found one node silent, and elected a second primary. No count of silent nodes but zero is safe, so that is now the rule.
It costs nothing within f failures, because only a group that has had more ever asks.

Requiring the catalog always would be shorter still, and would also stop a cluster whose nodes are all restored while its catalog is out of reach. But
then no f = 0 service, and no cluster after a power cut, could start without the catalog, and restarts are promised not to need it.

## A restored catalog

A catalog on old disks vouches for former members, and cannot know that it is old. The mirrors can. A mirror's session is now one connection, so it
looks again whenever etcd has restarted, and marks the records that etcd has lost (`control/catalog/unstored.go`). Each leader then confirms
that it leads, and writes its record back. If mirrors did that themselves, a former member's would fill an empty catalog and vouch for itself.

The leaders race with the former members, so an inquiry believes only a catalog to which some node has been connected for 8 s. A node may take
6 s to give up a silent connection, and one that was 250 ms from the catalog took 2 s to make another. It is a head start and no proof: a leader that is cut off from the catalog corrects nothing.

## A second group gives way

At first two groups met only at the catalog, where the record with the higher index won. That says nothing about which is the present one, since both
logs grow. Worse, a member adopted any configuration with a higher index, so either group could remove the other's members and drop their copies.

Member IDs are a better clock. They are given out only when members change, and the present group has changed them, which is why the others are former. A configuration's IDs are
its *roster*. One roster is past another if it has given out more IDs, or has retired one that the other still has. Within one history that agrees with the index, which the simulation checks. If each is
past the other there are two histories, and the one whose middle voter has the higher ID wins. One ID at two nodes proves two histories as well, but does not change the order. This order replaces the index wherever configurations are compared: in a member, an inquiry, a mirror and the catalog.

A member that meets a later configuration of another history fails, and does not adopt it (`fork.go`). Its node applies its log to its copy, sets that aside, tells the other members, and starts again as on an empty disk.
An inquiry is made only once, so a node also tells each peer that comes up of the groups in which that peer no longer votes (`replica/inquiry/news.go`). It has to be that way round, since an old disk may lack the present members' addresses.

| Instead | Why not |
|---|---|
| A hash of its ancestors in each configuration | It would prove every fork, but changes the log's format, and still does not say which side is the present one. |
| Stop both groups | One old disk could then take a service down. |
| Go by the lowest ID among the members | It is a single number that never goes back. But a second group wins by dropping an old copy that the present one keeps. |
| Set aside every former member's copy | Each node that returned after a move would keep a copy and raise an alarm. |

Two guesses were wrong. *"The present group has retired the former members' IDs."* It keeps a copy that is down listed for a while, without a vote, so the test is that no voter is shared.
*"The second group's members are those that passed an inquiry."* One that is a little late is admitted by the others. What counts is that a member still has a leader when it hears that all its voters were replaced.

## A removed member that is never told

The members that see a removal tell the removed node, but keep that duty in memory. In one simulated seed in 104,000 the leader restarted first, and
the node, which had been paused, kept its copy for ever. Asking a leader before sleeping would have covered only that schedule. Now a leader
answers a removed member's report with the configuration, and a member that the catalog's later record leaves out asks the others (`removal.go`).

## Which record to keep to

A leader cannot know what the catalog lists. It knows some earlier record, and that records never go back. So it counts only the nodes that have
voted in every configuration since the record that it knows (`record.go`). Each member notes the changes of voters as they enter its log. If it
cannot vouch for all of them, because it has restarted or its log began later, it counts nobody. A leader that does not count all its voters
writes the record again at once, so that no later removal has to wait. That is one more write when a primary restarts and leads again.

| Instead | Why not |
|---|---|
| Ask the members for the latest record | It was the first fix, and stays because a later record allows more. But they may all have missed it. |
| Trust a record that the catalog confirmed in this term | A write that timed out, or a deposed leader's, may be stored afterwards. |
| Note changes as configurations are adopted | A member may adopt one ahead of its log, and skip others. The log skips none. |
| Say in each configuration since when each member has voted | It would outlast restarts, but it changes the log's format. |

## Wrong guesses

- *"Once former members have given up their copies, the matter is closed."* With the catalog down, their mirrors named only each other, so their
  gateways and `status` found nobody. A node that has left now names the voters that it last heard of.
- *"A node's list of the cluster says who must answer."* The list on an old disk may predate the present members. Nodes that are connected
  to the asker, or that any answer names, now count too.
- *"The leader knows which voters the catalog lists."* It knows its mirror. With f = 0, a service moved from a to b, and back while the catalog was down.
  The mirror at a still listed a, so b was removed, though the catalog listed only b. An old disk of b's would have passed for the group. A new
  leader without the catalog now asks its members for the latest record (`TestALeaderWithAnOldMirrorKeepsTheVotersThatTheCatalogLists`).
  That was not enough when their mirrors were old too (`TestALeaderKeepsTheVotersOfARecordThatNoMemberKnows`), hence the rule above.
- *"If a read of the catalog succeeds, the catalog has answered."* A read goes on from the mirror when etcd knows less, so that no incarnation is
  used twice. After the catalog had been rebuilt, a former member's old mirror therefore vouched for itself. An inquiry now takes only what etcd holds.
- *"A mirror lists all the nodes that it once knew."* Damage to its cache costs single records. Without those of the present members, nobody
  seemed silent. The count now needs a whole mirror, the asker's or another node's. A second independent attack found this and the last, and
  `TestAFormerLoneMemberDoesNotReviveTheGroup` had a second primary in both cases.
- *"A mirror that has read etcd is whole."* Not if that etcd was rebuilt, and the present members are down and have not registered again. A later attack
  combined the last two faults and got a second primary. A damaged cache now counts as whole again, also across restarts, only once etcd has shown every
  service that the cache held. And a list counts only for services that its mirror knows, which rules out a new disk filled from the empty etcd.
  The price: if the catalog is rebuilt and no node has a sound cache, a group that restarts waits for `driftwell recover`.

## Evidence

- `TestFormerMembersDoNotReviveTheGroup` and `TestAFormerLoneMemberDoesNotReviveTheGroup`, on real processes under load. With the inquiry
  taken out, seven of their eight cases failed. In the eighth nothing is cut off, so the former members probably heard of the move in time.
- `TestFormerMembersNeverReviveTheGroup` in the simulation keeps a group moving, and brings back all the nodes that it has left. In 100 seeds,
  15 whole groups and 179 quorums of former members returned. The planted bug `SkipsInquiries` is found.
- `TestOneSilentNodeKeepsFormerMembersWaiting` in `test/inprocess` had a second primary in both its cases under the rule of all but f. So had
  the lone member's case "with an old catalog" before leaders corrected the catalog.
- With rosters, 5,000 new seeds of each simulation passed. No member in them took itself for part of a second group.
- `make soak-former`, and the scripts `inquiry`, `former_lone_member` and `former_members_with_proofs` in `internal/consensus/group/testdata`.

## A loss that the bookmark hid

The test of a restored catalog once timed out. A mirror that reconnects skips reading all records if etcd still has the last one that its watch showed.
But a mirror also takes records from its own changes and from peers, ahead of the watch. An etcd that was restored from just before such a change
passed that check, and the loss went unnoticed. The mirror now remembers those records until etcd has shown them, and asks for each when it reconnects.
