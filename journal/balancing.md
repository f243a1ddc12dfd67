# Balancing a fleet

**No node runs this yet, and every figure here is simulated.** Package `control/capacity` is used only by [test/balancesim](../test/balancesim).
The last section lists the steps that would put it in the product.

## The problem

Each service is placed alone, and nothing looks at a node's whole load. On 32 real machines [the busiest had 7% of the load](many-instances.md#on-separate-machines), where an even share is 3.1%.
A site whose nearest neighbour stands alone [leaves it everything](spreading-backups.md). A sleeping service never leaves a full disk, and a new machine gets no existing work.

The limit is an even share, so balance alone is worth at most about 2.2 times the writes on those machines.

## The design

- **An account** has a node's CPU, memory and disk: in use, reserved, and what it would inherit from each site. Booked CPU rises within 30 s and falls over ten minutes.
- **One cost** prices a change of placement, for a founding, a repair or a move. It adds the rise in a convex price of each account, the added delay, and the bytes to copy.
- **The node chooses what leaves,** one move at a time. It starts after 30 s above 80% of any resource, above 95% after some site's loss, or 30 points ahead of a neighbour. It stops ten points lower.
- **The target decides.** An ask carries a bid: how far the target's price may rise for the move still to pay. The target judges by its own fresh account, and holds the room for 30 s unless it is renewed.
- **A service rests for ten minutes** after any copy or move, so swinging demand starts at most one copy of it in that time.

## The rivals

| Name | What it does |
|---|---|
| today | The real mover's lots choose backups. Founding at the home site, and an awake service's flight from a full disk, are imitated. |
| cost only | Founding and repair use the cost. Nothing is shed. |
| planners | Besides, each service leaves a crowded node by itself, with the same alarm, cost and rest. |
| unreserved | Instead, the node chooses, but does not ask the target. |
| reserving | The node chooses and reserves. **Chosen.** |

Machines have two cores and 8 to 32 GiB of disk, and load follows Zipf's law. Accounts are at least 5 s old, and 5% of messages are lost. A run is one hour.
Shares and counts of disks or sites are means over its last third. Copies leave out repairs. The prices were tuned on seeds 1 and 2, and the tables show the range over seeds 11 to 13.

*Worst heir* is a node's own load plus what it would inherit from one site, as a share of its CPU. Above 100%, it inherits more than it has to spare.
*Unserved* is the share of demand beyond its machine's CPU. *Delay* is the network's part in a write.

### 32 machines at four sites, 256 busy instances

`go run ./test/cmd/balancesim -fleet markets -seed 11 -seeds 3`, as it is (60% busy) and with `-busy 0.85`. An even share is 3.1%.

| Simulated | Busiest node's share | Copies an hour | Delay, ms | At 85%: busiest | Unserved | Copies an hour |
|---|---|---|---|---|---|---|
| today | 5.5–6.9% | 0 | 4.9–8.9 | 5.5–6.9% | 8.5–12% | 0 |
| cost only | 5.0–5.9% | 0 | 6.1–13.3 | 4.9–5.6% | 3.2–6.8% | 0 |
| planners | 3.5–3.7% | 380–410 | 7.5–14.6 | 3.3–3.4% | 0.2–0.5% | 347–763 |
| unreserved | 3.7–3.9% | 121–142 | 6.4–13.1 | 3.4% | 0.1–0.6% | 165–209 |
| **reserving** | 3.6–3.9% | **55–57** | 6.4–13.2 | 3.3–3.4% | 0.1% | **54–71** |

With `-busy 0.45 -swing 0.6`, demand goes between 0.4 and 1.6 times its mean every two minutes. In the last third, planners still made 18 to 711 copies an hour, and reserving 0 to 18.

### 70 sites, 5,000 services

`-fleet edges`. The fleet's CPU is 35% busy and its disks half full. A fifth of the services are awake, and their demand swings by 30%.
The busiest site is lost after 20 minutes, and four machines are added after 30.

| Simulated | Worst heir | Sites whose loss overloads an heir | Full disks | Copies an hour | Added machines' load, of the mean | Delay, ms |
|---|---|---|---|---|---|---|
| today | 170–229% | 10–17 | 4–8 | 532–612 | 1–12% | 9.8–12.3 |
| cost only | 110–132% | 2–11 | 0 | 0 | 0% | 12.6–14.1 |
| planners | 86–89% | 0 | 0 | 1,016–1,130 | 47–74% | 11.8–12.5 |
| unreserved | 79–83% | 0 | 0 | 195–316 | 66–81% | 12.5–13.4 |
| **reserving** | **79–83%** | 0 | 0 | 296–322 | 55–67% | 12.1–13.0 |

The copies end. Over six hours (`-length 6h`, seed 11), reserving made two an hour in the last two. No policy that sheds copied a service twice within ten minutes.

### 1,000 machines, 50,000 services

`-fleet large -seed 11`, with the same faults and 50 added machines. Each is one run, which took 18 to 47 s.

| Simulated | Busiest node's share (even: 0.1%) | Worst heir | Sites whose loss overloads an heir | Full disks | Copies an hour | Delay, ms |
|---|---|---|---|---|---|---|
| today | 0.56% | 333% | 57 | 2 | 7,117 | 7.4 |
| planners | 0.24% | 95% | 0.1 | 0 | 9,985 | 8.7 |
| **reserving** | 0.21% | 92% | 0 | 0 | 2,565 | 8.7 |

## What each part gains by itself

- **The cost alone** ends full disks, and takes a third or more off the worst heir on 70 sites. It cannot balance CPU, since nobody knows at a founding which service will be busy.
- **Shedding** of any kind balances. Planners reach as good a balance as the node does.
- **The node's choice** gets there with a fifth to a half of the planners' copies.
- **Reservations** halve the copies again where many nodes want the same few targets, as on 32 machines. **On 70 sparse sites they gain nothing,** and one seed made half as many again.

**What it costs.** A write's delay rises by 1 to 6 ms, because primaries and backups leave the nearest site. The main job allows 10 ms in all, so `delayPrice` must be checked against it.
At 85% busy on four sites no placement survives a site's loss, and the worst heir stays above 140%.

## What failed

These are seeds 1 and 2, under reserving.

- **A possible overload was dearer than a real one.** At first, inheritance had the same price as crowding, once for each site. At 85% busy the busiest node kept 5.0% of the load, and 11% went unserved.
  A steep price above 85% in use brought that to 3.5% and 0.2%.
- **A fixed margin did not stop swinging demand from moving services:** 450 to 500 copies an hour, late in the run. Overstating each node's rise by half (`doubt`) left 120 to 140.
  A quarter of the price on inheritance then left 3 to 12, and raised the worst heir by about eight points. Overstating by all, with half the price, did no better.
- **Wrong guess:** that independent planners would fail to balance. With a ten-minute rest they do balance, and only waste copies.

## What the simulation leaves out

- Requests, queues, wakes and elections. It says nothing of the time to fail over, of p99, or of writes a second.
- Witnesses, f above 1, copies for readers, specs that limit sites, and the planner that follows demand. Memory is booked but never runs short. A lost site never returns.
- All nodes share one stale view. Deploys come one at a time, and see true accounts.
- Today's flight from a full disk is a rough imitation, in which every awake service leaves at once. Trust its count of copies least.
- A move reserves only at its target. If a primary changes site, its backup's inheritance changes too: that is priced, but not reserved.

## The steps to wire it in

1. **Measure.** In `control/telemetry`, build the node's `Account` from each member's CPU (through `Smooth`), memory and state size. A backup needs its primary's `Demand` and site, so send them with the primary's reports.
   Count copies that a repair has under way as reserved disk.
2. **Publish** `Book.Account` with the node's telemetry, keep a `View` of the nodes that are up, and show the account in `nodes`. Add a row to `version/features.go`, and shed nothing until the cluster's version has it.
3. **Extend `Placement`** to any number of copies, for f above 1 and for readers. Leave out targets that a spec or a tenant forbids, or that drain or limp.
4. **Found by cost.** Replace the count of primaries in `chooseFounder` (`admin/plan.go`) and the lot in `instances/found.go`. Count the deploys under way, and refuse one whose cost is infinite everywhere.
5. **Repair by cost.** In `reconcile/survey.go`, give each `mover.Node` its cost, and have `vacancy` take the cheapest, with `Rank` between equals. If all costs are infinite, fall back on today's rule, since a repair must not wait for balance.
6. **Plan by cost.** In `placement/moves.go`, replace the vetoes `hasRoom` and `wouldStarve` with the cost. Otherwise the planner moves back what the node has shed.
7. **Reserve.** Add a call between peers that carries an `Ask` to `Book.Reserve`. Call `Book.Arrived` when the copy or the role arrives.
8. **Shed.** Tick one `Shedder` on each node every 5 s. Send a granted `Move` to the service's leader, without starting a sleeping app. The leader refuses if the placement has changed, the service rests, or a plan is under way.
   It commits `mover.Plan{Add, Primary}`, and then a `Drop` of the old copy. Keep the time of the last copy in the group's log. Call `Done` on every outcome, and after a timeout.
9. **Delete** `seekRoom` in `reconcile/room.go`, let `move` take a node, and describe it all in the manual.
10. **Measure** the markets on 32 machines, a site's loss on 70, and the main job, which must be no worse.
