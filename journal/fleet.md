# A fleet: 70 nodes and 5,000 services

Nothing above 12 nodes had run. The first measurement was of 150 idle services on three nodes of one 8-core machine:

| | Memory | CPU |
|---|---|---|
| An empty node with two peers | 9 MB | 1.9% of a core |
| The node with all 150 primaries | 315 MB: 2 MB, 8 descriptors and 4 threads for each, and the apps besides | 8.8% |
| A node with 150 backups or witnesses | 51 to 57 MB | 3.4% |

The targets were 100 KB for a member and 5% for a node. [docs/reference/placement.md](../docs/performance.md#fleets-and-instances) has where it ended.

## Sleep

**Each member decides for itself, and the group is not told.** Raft here already had no heartbeats of its own, so sleep
needed no entry in the log and no new state to recover. To the app it is a `kill -9` with nothing left to commit (I1).
A request that races with it either reaches the app and is committed as ever, or has not been admitted and waits for the
next start (`TestSleepingAndWakingKeepEveryPromise`, under faults, with the checker).

**Stopping the container was not enough.** A volume's index, its delta index and its ledger grow with the state. So a
sleeping member closes its whole store, and keeps a label with its version. All other code sees a whole store or none.

**Changes to files count as use; health checks and elections do not count as idleness.** An app with background work that
writes stays awake unasked. One that only has timers cannot be told from an idle one, hence `sleep: never`.

The memory went in three steps:

| | Goroutines for each member | Each further member | All of a node's growth, by member |
|---|---|---|---|
| Stores closed, one timer for the node (10 nodes, 2,000 services) | 5 | 70 KB | 147 KB |
| Goroutines that exist only while they have work (70 nodes, 5,000) | 1 | 107 KB | 157 KB |
| The member's own goroutine too, and the catalog's records compressed (70, 5,000) | 0 | 93 KB | 147 KB |

The second row looks like a step back. With 70 nodes each holds 214 members but mirrors all 5,000 records, and
that mirror was 10 MB. The third step did far less than was guessed. Heap profiles of 28 nodes then showed about 15 KB
live for each member, 7 MB for the mirror, and 20 MB of pages that are only partly used, presumably pinned by the mirror's 80,000 small objects.
Go does not compact, and that is not solved. Two more costs were no member's at all. Compression workspaces, kept for ever once used, were 33 MB
a node: `internal/reuse` lets them go. And Go keeps the heap of a busy minute for long after, so a quiet node now collects by itself.

## Heartbeats

At 1.8 ms of CPU a second for each peer, 70 nodes would have spent an eighth of a core each. Gossip was considered. It
would have made every failover depend on third parties. Instead a pair's heartbeats rest unless something needs that
peer, for 50 ms for each node in the cluster, so the cost does not grow. The price is that a node with only sleeping
members is missed later. Two things keep that from clients: a request ends the rest, and a node that finds one
heartbeat overdue asks after all its peers.

## The catalog

- Every change used to make each node walk all records. The mirror now says which names changed since a given count.
- A file for each record meant 5,000 syncs on a new node. The cache is one file of checksummed records, appended to.
- After a restart of etcd every node read everything again. It now resumes from a bookmark, if etcd is still the same one:
  3.6 s of CPU became 0.9 s, simulated.
- Every node hears of every new primary. A sleeping service's news waits a random while, longer in a larger cluster.

## Losing a site

Elections are cheap, and starting apps is not: 120 sleeping services took 2.0 s to wake on eight cores, a third of it in
`runc init`. So a sleeping service fails over without its app, and starts, opens and copies pass through turnstiles that
admit the busiest first (`TestRepairsKeepWithinTheirPermitsAndBusyServicesGoFirst`).

The benchmark asks all of the site's services for a write at the same moment, which is the worst case. With ten nodes on ONE
8-core machine it missed by far: 22 s for 406 members, and over 30 s for 847. It was bound by CPU throughout.
With 70 nodes on ten machines, three runs of two losses took 10.3 and 8.5 s, then 7.0 and 6.3 s, then 7.9 and 9.2 s. Nothing was changed
for it in between, so the target of 10 s is met with no margin. In the first, the elections were over in 2 s, and
all the heirs were on one machine, which had no CPU to spare. With 10 nodes on ten machines, and so 1,500 members at the lost
site, it missed: the median primary took 27 s, and with the catalog down over 30 s, when the benchmark gives up. The tenants'
ordinary load was all answered meanwhile, in 20 s at worst. That run was not profiled.

## Beside the tenants

At the main job's full load the first run was no use: alone, at linearizable, it left 5% of its requests unanswered, on 8-core
machines of which one lost a third of its time to its host. Beside the tenants it was 11%, and session reads, which had been
fine alone, had a mean of 368 ms instead of 23. That was before a service's writes were paced for its neighbours' sake. The figures
in the documents are from a quarter of the load. There the mean wait was 3 to 17% worse, and the p99 of the excess
36 to 122% worse: in all four comparisons, so it is hardly chance. A day of two minutes has three handovers, which may decide
its p99, and a handover starts an app on a machine that the tenants keep busy. That is a guess, and the cause was not found.

## 1,000 machines and 50,000 services, simulated

`make bench-fleet-simulated`, on 14 shared cores. One node's code is real, and so is etcd. The other machines are stand-ins in the
same process, no service runs, and there is no network.

| | Simulated |
|---|---|
| A node's sessions with 999 peers | 5,994 connections and 231 MB, both ends together; made in 0.9 s |
| Its heartbeats, idle | 1.6% of a core |
| Announcing one deploy to all | 282 ms of CPU, both ends together |
| The catalog | 46 MB. A mirror takes 85 MB, loads in 5.2 s, and is read from its cache in 4.3 s |
| A lost site's 4,285 changes reach every machine | 37 s, with one etcd and all 1,000 watchers on those cores. No request waits for it |
| A planner's look, and a mover's step | 0.10 ms and 1.9 ms |

What still grows with the fleet: every node connects to every other, and mirrors every record. At this size that is a few
hundred MB on each node. Ten times larger would need connections made on demand, and a partial mirror.

## The whole fleet again, with quick deploys

**The question for separate machines.** Do 70 nodes take 5,000 deploys in one burst, at 50 a second, with no node taken for down? Is the main job at most 10% worse beside
those services? Do all of a lost site's services take writes within 5 s? The nodes and the main job together do not fit 32 cores.

It ran twice, on twelve virtual machines. [The manual](../docs/performance.md#fleets-and-instances) has the second run and its conditions. In the first the six reference nodes had two cores, and there was no main job.

| | First run | Second run |
|---|---|---|
| 4,991 deploys at once | About 69 a second once under way, and [53 failed](bugs/a-burst-of-deploys-lost-its-connection.md) | 40 a second over all, 48 once under way, and none failed |
| An empty node's share of a core, which shows how the machines differed | 4.7% | 8.8% |
| A node took a peer for down in the burst | 3 times | 68 times, 39 of them on the busiest machine |
| A site is lost | 8.4 s for 257 members, with no other load, at 1% steal | 8.4 s for 201 members, under the tenants' load, at 6% |
| Another | 27 s for 227 members, at 25 to 48% steal and under `perf` | With the catalog down: over 30 s, and 7,071 of 66,722 requests unanswered |

**The losses are bound by one machine's CPU.** A group takes the nearest sites, and here those share a machine. So all of a lost site's services woke on eight cores, 45 a second.
Elections were over in 2 s. Ten nodes each allowed eight starts at once on those cores, which a node with its own machine would not.

**The last loss is not understood.** That machine was 70% busy before it, and stayed saturated for the 110 s that it was watched. 218 services were wanted at once, and a tenth of the cluster's requests went unanswered. Nodes took each other for down only in the first 10 s. The nodes' logs were
deleted by mistake, and the checker had not finished. On one machine with ten nodes, the same faults left reconcilers' polls as 40% of the successors' work: a group that waits was looked at ten times a second, and each look takes in every node.
Quiet groups in a large cluster are now looked at less often. That has not been run at full size, and can be only a part of the cause: the mover takes 0.12 ms a look with 70 nodes, which is a quarter of a core for all those groups.

A smaller copy of that loss found three costs that linger, and no loop that spins. It had 120 services on six nodes, which shared three cores of a busy machine. The catalog was stopped, a site
with a member of every service fell silent, and each service was asked for one write. Each row is one run, and sums the five survivors.

| 90 to 110 s after the loss | Open leaders | Members awake | Goroutines | Cores |
|---|---|---|---|---|
| For comparison, before the loss | 0 | 0 to 6 | 570 | 0.29 to 0.33 |
| With no fix | 120 | 120 | 2,400 to 2,800 | 0.39 to 0.43 |
| [Leaders may sleep without the catalog](bugs/no-successor-slept-without-the-catalog.md) | 120 | 120 | 2,300 to 2,800 | 0.45 to 0.47 |
| [And a lost copy keeps none open](bugs/a-lost-copy-kept-its-leader-open.md) | 0 | 0 | 550 | 0.31 to 0.34 |

The third is that [one request from far away earned a copy](bugs/one-request-earned-a-copy.md), and a quarter of the benchmark's requests come from anywhere. It and the second
need no outage of the catalog, so they may be why that machine was 70% busy beforehand. That is a guess, and the full size has not run since.
The saturation itself did not come back. All writes were answered, the last after 11 s, and after 16 and 29 s in the later runs, which shared their cores with other tests.

| What grew with the fleet | Found by | Now |
|---|---|---|
| Once a second, each node sorted all tenants, and looked on its disk for each one's images | Reading | One pass and one listing. What remains of that second's work is 0.9% of a core. |
| A change to a tenant woke every leader, and had every node read its newest records from etcd | Reading | It wakes neither. |
| Each member of a new service offered it to every node: 207 calls | Reading | Such offers wait 100 ms for each node, and share calls. |
| The mover sorted all nodes several times in each look | A profile of a loss: 4.8% of the machine | Twice. |

None of those was timed by itself. A deploy still costs the 70 nodes 630 ms of CPU together. About a sixth of that is each node taking the record in four times: two announcements, and two changes by the watch.

**A container's start** ran the initialization of the whole program first, because it begins as a copy of it. `GODEBUG=inittrace=1` showed 11 ms until libcontainer was ready, and about 30 more after that, for JSON schemas
and etcd's metrics. Package `entrance` now takes over at the earlier point. A cold wake then took 68 ms on twelve nodes with no delay between them. The 106 ms from before had delays, so the two do not compare.
The rest is flat. Of the nodes' CPU in a hundred wakes at once, making the container is 19%, and probing its port 6%.

## A machine for each node

**The question for separate machines.** With dozing, spread backups and the balancer, do 5,000 services on 70 sites with delays meet the fleet's targets?
Thirty-two cores [hold only 700](seventy-sites.md), and the earlier losses were bound by nodes that shared a machine. So each node gets its own.

They do not. The six reference sites had virtual machines of 8 cores, the other 64 of two, and the clients one of 8. The sites lay in six groups, 6 ms apart within one, with the reference round trips between them.
Hosts withheld 5% on average, and up to two thirds of one machine for seconds. Traffic crossed tunnels that use the machines' cores. The days ran at full load.

`BenchmarkFleet` ran three times on the same 5,000 services, with `-cluster`, `-state-mib 256`, and after the first `-fleet-again`. The first was at 3d7cef47, the second had half of [a fix](bugs/dozing-services-fled-from-strain.md), and the third all of it.

| | First | Second | Third | Target |
|---|---|---|---|---|
| 4,991 deploys at once, a second; nodes taken for down | 45; 0 | | | 50; 0 |
| One deploy and its first write: median | 1.4 s | | | 2 s |
| Members still awake, up to two minutes after their last request | 257 | 133 | **0** | 0 |
| An idle node with about 215 members: memory | 195 MB | 210 MB | 224 MB | 56 MB when empty, and 100 KB each |
| Its share of a core: median; busiest | 19%; 112% | 12%; 92% | 12%; 92% | 5% |
| A sleeping service's read; write: median | 20; 25 ms | 18; 19 ms | | |
| The worst of 100 | 1,014 ms | 186 ms | | 300 ms |
| The main job's mean at `linearizable`: alone; beside the tenants | 109 ms; void | 73.5; 82.8 ms | | 1.1× |
| Its p99 excess | 649 ms; void | 445; 595 ms | | 1.1× |
| Its mean at `session` | 26.8; 61.1 ms | 24.1; 30.6 ms | | 1.1× |
| Its p99 excess | 364; 2,571 ms | 241; 501 ms | | 1.1× |
| Its requests unanswered beside the tenants, at `session` | 49 | 0 | | 0 |
| The tenants' 332,000 requests meanwhile: unanswered; p99 | 6,662 | 0; 267 ms | | 0 |

**The main job's mean is 13 and 27% worse, but one pair of days cannot settle 10%.** The two days alone at `linearizable` differ by 48%, and some machine of the six lost 11 to 25% to its host in each day that was sampled.
Those machines were 15 to 32% busy alone, and 19 to 42% beside the tenants, so they were not short of CPU. Three of the days at `session` were sent 2.3 to 2.8 ms late at p99, which is over the limit.

The void day was the clients' fault, though the product began it. The busiest tenant's machine was busy with the flights, and refused requests. Clients retried every 100 ms, mostly on new connections, and their machine was saturated for two minutes.
Presumably it ran out of ports. They now keep their connections, and back off. So the second run gains from that too.

**A site is lost,** by a partition, and each of its services is asked for a write at once. The checker passed five services in each loss, and none of the other tenants' requests went unanswered.

| | Members; primaries | The primaries' median | All take writes | Neighbours' p99: before; after | Redundant after |
|---|---|---|---|---|---|
| Second run | 331; 55 | 5.2 s | **17.5 s** | 338; 534 ms | 65 s |
| And another, with the catalog down | 283; 50 | 3.9 s | **18.5 s** | 64; 726 ms | 77 s |
| Third run, the first site again | 267; 8 | 1.4 s | **7.4 s** | 1,139; 745 ms | not awaited |

The targets are 5 s, or 10 s in the main job's, and 2×. The third loss is the easier one, since that site had led little since it came back. The neighbours' p99 is too unsteady beforehand to give a ratio, except where it rose elevenfold.

**The limit is the pace of wakes on a small machine.** In the first loss, the site was found down within a second, and 53 of its 55 elections were over two seconds later. One heir of two cores won 27 of them, and had 51 services to wake.
It has [one turn for wakes](storms.md) while it is busy, was 82% busy with 8% stolen, and finished about four a second. After 10 s the rest went without a turn, just as it began to replace 57 voters, and starts that had taken 0.2 s took up to 3 s.
An app that dozes waits in the same queue: in the third loss, the three that were traced among the slowest had waited 6 s for a run that was ready.

To try: let dozing apps go first, hold repairs while wakes wait, and price a sleeping service's start in what a node would inherit.

An idle node's 12% is flat. Weighing its dozing apps and watching tenants are a tenth each. The busiest was not profiled: its host withheld a fifth.
