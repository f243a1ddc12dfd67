# Balancing a fleet

## The problem

Each service was placed alone, and nothing looked at a node's whole load. On 32 real machines [the busiest had 7% of the load](many-instances.md#on-separate-machines), where an even share is 3.1%.
A site whose nearest neighbour stands alone [left it everything](spreading-backups.md). A sleeping service never left a full disk, and a new machine got no existing work.

The limit is an even share, so balance alone is worth at most about 2.2 times the writes on those machines.

## The design

- **An account** has a node's CPU, memory and disk: in use, reserved, and what it would inherit from each site. Booked CPU rises within 30 s and falls over ten minutes.
  A node tells up to 48 others every 5 s, and only if a share has changed by two points.
- **One cost** prices a change of placement. It adds the rise in a convex price of each account, the added delay, and the bytes to copy.
  Founding, repair and the planner know their own distances, so they get the accounts' part as a **toll**: the delay that would cost as much. A founding's and a repair's is zero unless the node is crowded.
- **The node chooses what leaves,** one move at a time. It starts after 30 s above 80% of any resource, above 95% after some site's loss, or 30 points ahead of a neighbour. It stops ten points lower.
- **The target decides.** An ask carries a bid: how far the target's price may rise for the move still to pay. The target judges by its own fresh account, and holds the room for 30 s unless it is renewed.
- **The leader has the last word,** since it knows the orders. It commits a plan that makes the new copy first, and that a repair overrides.
- **A service rests for ten minutes** after a move, and is not copied for shedding within ten minutes of any copy. Both times are in its log.

## On real processes

`make bench-balance BENCHFLAGS='-heir-rate 10'`, with `DRIFTWELL_BINARY` at 281a6441 for *before*. Each node had one core of four, which it shared with the clients, on a machine whose load average was 130 to 160.
So the rates swing by half from one minute to the next. Trust the placements more than the waits.

**Twelve markets saturate one machine, whose site then gets two empty ones.** These are the last 20 s of two minutes, in two runs each. *After* has other changes to the node too,
so its own first 20 s are the fairer base: 282 and 514 writes a second.

| | Primaries on the three | Writes a second | p99, ms |
|---|---|---|---|
| Before | 12, 0, 0 | 488; 410 | 233; 290 |
| After | 6, 3, 3 | 875; 1,024 | 158; 144 |

The first move came after 40 to 60 s, and p99 rose to 0.6 s while they went on. The limit is under three times, since all backups and witnesses shared the fourth core.

**A busy site is lost.** It leads eight markets, its nearest neighbour six, and two sites that are 4 ms farther none. One run each.

| | Until all take writes | The neighbour's p99, before and after | The lost site's p99, 20 to 40 s later |
|---|---|---|---|
| Before | 1.4 s | 71 and 320 ms (4.5×) | 224 ms |
| After, with the balancer left out | 1.3 s | 42 and 271 ms (6.5×) | 88 ms |
| After | 1.0 s | 47 and 57 ms (1.2×) | 107 ms |

No primary had moved. The neighbour had passed all the backups on to the idle sites beforehand.

**24 markets with Zipf's law, on four nodes that are all saturated:** `-bench 'Markets$' -cores 1 -markets 24 -market-skew 1 -market-settle 70s`. One run each, and one primary took 1,060 to 1,210 writes a second.

| | Writes a second | Against one primary | p99, s | Retries |
|---|---|---|---|---|
| Before (80 s to settle) | 1,643 | 1.4× | 2.0 | 0 |
| After, with the balancer left out | 994 | 0.9× | 7.2 | 26,293 |
| After, with three moves | 1,273 | 1.1× | 2.2 | 3,254 |

With no idle node there is little to balance, and these differences are within the machine's swings. The retries are not, and they come without the balancer too. Their cause is not traced.

## What the real nodes showed that the simulation could not

- **A saturated machine called itself 50% busy, and shed one primary in a minute.** Instances' containers were metered under their service's name, so their CPU left the account when the directory fell asleep.
  The first guess was other programs' load. It was wrong, but the fix for it stayed: capacity is now what other programs and the host leave, and at least half.
- **Each small move took 3.5 s,** of which 3 s were a wait on the target's report from before its copy. It is now asked again after half a second.
- **The toll made planners buy copies.** On four saturated nodes, 16 of 24 markets got a third copy, most at one node, because their backups' tolls made a failover look dear. Each copy also barred shedding for ten minutes.
  A toll now only ever lowers a step's gain.
- **A sleeping service started its app when it moved to its witness,** which the move's own messages had woken.
- **Nodes can share a machine.** In a dev cluster a busy node would shed to neighbours on the same cores, by chance of timing. Nodes now compare their kernel, processors and filesystem, and what they share has no price.
- **A service that is nearly all of a node's load** gains only noise by moving, and the main job is one. From 80% of its node's services it stays, and pays no toll.

Reading the pure package found more. A move that the group refused would have been chosen again for ever, and its reservation kept. A node would have gone on shedding for ten minutes after its load had left or ended.
A backup with a busy reader inherited a negative load, and a service with `f: 0` could never move.

## The rivals, simulated

**Every figure from here on is simulated,** by [test/balancesim](../test/balancesim).

| Name | What it does |
|---|---|
| today | As before the balancer. The real mover's lots choose backups. Founding at the home site, and an awake service's flight from a full disk, are imitated. |
| cost only | Founding and repair use the cost. Nothing is shed. |
| planners | Besides, each service leaves a crowded node by itself, with the same alarm, cost and rest. |
| unreserved | Instead, the node chooses, but does not ask the target. |
| reserving | The node chooses and reserves. **Chosen.** |

Machines have two cores and 8 to 32 GiB of disk, and load follows Zipf's law. Accounts are at least 5 s old, and 5% of messages are lost. A run is one hour.
Shares and counts of disks or sites are means over its last third. Copies leave out repairs. The prices were tuned on seeds 1 and 2, and the tables show the range over seeds 11 to 13.

*Worst heir* is a node's own load plus what it would inherit from one site, as a share of its CPU. Above 100%, it inherits more than it has to spare.
*Unserved* is the share of demand beyond its machine's CPU. *Delay* is the network's part in a write: to the primary, and on to the nearest other site.

### 32 machines at four sites, 256 busy instances

`go run ./test/cmd/balancesim -fleet markets -seed 11 -seeds 3`, as it is (60% busy) and with `-busy 0.85`. An even share is 3.1%.

| Simulated | Busiest node's share | Copies an hour | Delay, ms | At 85%: busiest | Unserved | Copies an hour |
|---|---|---|---|---|---|---|
| today | 5.5–6.9% | 0 | 4.9–8.6 | 5.5–6.9% | 8.5–12% | 0 |
| cost only | 4.7–5.5% | 0 | 5.2–9.9 | 5.9–6.7% | 5.6–8.0% | 0 |
| planners | 3.6–3.7% | 293–417 | 6.0–10.2 | 3.3–4.0% | 0.2–0.8% | 404–1,209 |
| unreserved | 3.6–4.0% | 146–185 | 5.6–10.2 | 3.4% | 0.2–0.8% | 165–240 |
| **reserving** | 3.6–3.8% | **53–70** | 5.3–10.4 | 3.4% | 0.1–0.2% | **60–86** |

With `-busy 0.45 -swing 0.6`, demand goes between 0.4 and 1.6 times its mean every two minutes. In the last third, planners still made 132 to 315 copies an hour, and reserving 0 to 9.

### 70 sites, 5,000 services

`-fleet edges`. The fleet's CPU is 35% busy and its disks half full. A fifth of the services are awake, and their demand swings by 30%.
The busiest site is lost after 20 minutes, and four machines are added after 30.

| Simulated | Worst heir | Sites whose loss overloads an heir | Full disks | Copies an hour | Added machines' load, of the mean | Delay, ms |
|---|---|---|---|---|---|---|
| today | 170–229% | 10–17 | 4–8 | 532–612 | 1–12% | 8.3–10.8 |
| cost only | 111–143% | 2–10 | 0 | 0 | 0% | 8.5–10.0 |
| planners | 81–102% | 0–1 | 0 | 1,039–1,378 | 53–65% | 7.6–9.0 |
| unreserved | 84–88% | 0 | 0 | 227–358 | 57–72% | 8.0–9.1 |
| **reserving** | **85–90%** | 0 | 0 | 366–389 | 39–65% | 8.0–8.8 |

The copies die down. Over six hours (`-length 6h`, seed 11), reserving made eight an hour in the last two. No policy that sheds copied a service twice within ten minutes.

### 1,000 machines, 50,000 services

`-fleet large -seed 11`, with the same faults and 50 added machines. Each is one run.

| Simulated | Busiest node's share (even: 0.1%) | Worst heir | Sites whose loss overloads an heir | Full disks | Copies an hour | Delay, ms |
|---|---|---|---|---|---|---|
| today | 0.56% | 333% | 57 | 2 | 7,117 | 7.2 |
| cost only | 0.48% | 217% | 54 | 0 | 0 | 6.6 |
| planners | 0.22% | 104% | 0.6 | 0 | 9,870 | 6.5 |
| **reserving** | 0.22% | 95% | 0.1 | 0 | 2,534 | 6.4 |
| The same at da1503b8, with [the limits on shedding](bugs/nodes-shed-what-planners-wanted.md) | 0.22% | 93% | 0 | 0 | 1,297 | 6.6 |

## What each part gains by itself

- **The cost alone** ends full disks, and takes a third or more off the worst heir on 70 sites. It cannot balance CPU, since nobody knows at a founding which service will be busy.
- **Shedding** of any kind balances. Planners reach as good a balance as the node does.
- **The node's choice** gets there with a fifth to a half of the planners' copies.
- **Reservations** halve the copies again where many nodes want the same few targets, as on 32 machines. **On 70 sparse sites they gain nothing,** and one seed made half as many again.

**What it costs.** On 32 machines a write's delay rises by 0.4 to 3 ms, because primaries leave the nearest site. At 85% busy on four sites no placement survives a site's loss, and the worst heir stays near 140%.

## What failed

These are seeds 1 and 2, under reserving.

- **A possible overload was dearer than a real one.** At first, inheritance had the same price as crowding, once for each site. At 85% busy the busiest node kept 5.0% of the load, and 11% went unserved.
  A steep price above 85% in use brought that to 3.5% and 0.2%.
- **A fixed margin did not stop swinging demand from moving services:** 450 to 500 copies an hour, late in the run. Overstating each node's rise by half (`doubt`) left 120 to 140.
  A quarter of the price on inheritance then left 3 to 12, and raised the worst heir by about eight points. Overstating by all, with half the price, did no better.
- **The price of delay.** At 0.05, a node that is 60% busy would send a primary up to 16 ms away. At 0.2 the busiest of 32 machines kept 4.1% of the load, against 3.6 to 3.8, and 70 sites made up to twice the copies. It is 0.1.
- **Wrong guess:** that independent planners would fail to balance. With a ten-minute rest they do balance, and only waste copies.

## What the simulation leaves out

- Requests, queues, wakes and elections. It says nothing of the time to fail over, of p99, or of writes a second.
- Witnesses' load, f above 1, copies for readers, specs that limit sites, and the planner that follows demand. [Whole nodes on a virtual clock](../test/inprocess/balance_test.go) have other values of f, `sites` and the planner, with up to ten instances.
- All nodes share one stale view. Deploys come one at a time, and see true accounts.
- Its foundings and repairs take the cheapest node at any load. Real ones keep to the nearest until that is crowded, so *cost only* flatters them.
- Today's flight from a full disk is a rough imitation, in which every awake service leaves at once. Trust its count of copies least.

## What is left

- **But for one row, the simulated tables predate [three limits on shedding](bugs/nodes-shed-what-planners-wanted.md).**
- **A quiet service may still go to and fro for memory,** by the code. If it has nearly all of a node's CPU but under 0.02 cores, it may be shed, and pays no toll to return.
- **[The markets on 32 machines](#on-32-machines), and [a site's loss on 70](fleet.md#a-machine-for-each-node), miss their targets.**
- **Witnesses are booked, but never shed.** With many small commits, backups and witnesses took about a third of all the CPU.
  A write at one of many instances also costs the nodes about three times what it does at one primary, which no placement changes.
- **`seekRoom` and `wouldStarve` stay,** though the plan was to delete them. The first is the only repair for a full primary that is manual, pinned, dominant or resting. The second is the only check on a dominant service's target.
- **A founder is chosen without the size of its import.** A deploy that does not fit is refused, and is not tried elsewhere.
- A move reserves only at its target. If a primary changes site, its backup's inheritance changes too: that is priced, but not reserved.

## On 32 machines

**The question for separate machines.** With the balancer and cheaper commits, do 256 markets on 32 machines of two cores take ten times one primary's writes? If not, what is the limit?

They take five to six times. Each run was `BenchmarkMarkets` with `-cluster`, `-markets 256 -market-machines 32 -market-settle 3m`, on virtual machines about 1 ms apart. The last two had `-market-clients`, and settled under 32 for each node.

| Writes a second | 3d7cef47 | [With steadier round trips](bugs/planners-took-queues-for-distance.md) |
|---|---|---|
| One primary | 1,735 | 1,966 |
| 1,024 clients, in each 20 s of the first minute | 5,608; 6,440; 6,178 | 1,687; 3,992; 6,660 |
| Settled: 512; 1,024; 2,048 clients | 5,587; 6,830; 8,443 | 5,939; 7,506; 8,208 |
| **4,096 clients** | **10,235: 5.9×** | **10,032: 5.1×** |
| Its p99, and retries | 3.5 s, 0 | 3.8 s, 0 |
| 8,192 clients | | 5,846, with 148,275 retries |

Before the balancer it was 3,802, or 2.3×, with a p99 of 23 s. Every ticket was checked, and no booking was in doubt.

**The balance is as good as it can be, and the limit is now CPU.** Under 4,096 clients, 31 machines were 79 to 86% busy, and their hosts withheld another 6 to 13%. The other was stalled for a third of the time, and had given up all but one primary.
A write took 5.1 ms of all machines' CPU: 2.5 in nodes, 0.7 in the tunnels between the machines, and the rest in apps, readers, the kernel and the machines' own agents. Ten times one primary would allow about 3.3 ms.
At one primary a write costs the nodes 1.5 to 1.6 ms, since its cuts are shared by many. The nodes' profile is flat: the gateway has 18%, cuts 10% and shipping 9%. The clients used 1.5 of their 8 cores.

**With 4,096 clients from the first moment, it never settled.** That was the first run, which gave no rate. Saturated nodes took each other for down, 47 bookings ended in doubt, and 32 had no answer in two minutes.
The third busiest market had all its clients at one gateway, which refused them for want of CPU, and they retried every 100 ms. A gateway's work cannot be shed. The benchmark ended there, since it took a doubt for a wrong count. It now counts those, and still fails.

**Planners still buy copies that save a millisecond:** 98 in four minutes, mostly in case the nearest is lost. A light instance's copy is nearly free to its planner, and then bars shedding that needs a copy for ten minutes.
