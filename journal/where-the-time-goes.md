# Where the time goes

**The question for separate machines.** At full size, which stage makes a typical request wait, which makes the slowest 1% wait, and are the machines
busy or waiting meanwhile? One machine cannot hold five copies of 8 GiB or give twelve nodes their own cores, and it hides what a wake-up costs on a small guest.
The smallest cluster that answers is the main job's own: twelve machines, one for the clients, and one for the bare container.

## Before the work on speed

One reference day at `session`, at 53a480fd: 8 GiB, 30 minutes, impatient clients, live readers, on virtual machines of 8 cores (AMD EPYC, Linux 7.3, one with 6.18).
Their hosts have other tenants, and their traffic passes through a tunnel that uses their cores.

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -timeout 2h -bench MainJob/session -cluster CONFIG -gateways SITE=URL,...
```

The benchmark prints the stages. Each machine's `/proc/stat`, `/proc/diskstats` and `/proc/net/dev`, and its processes' times, were read every 2 s.

**No promise was broken, but 156,903 of 8.2 million requests got no answer, so the score is infinite.** Two flaws of the run: the cut-off came 107 s late, so its
failover counts in the tail, and the generator was 8.6 ms late at p99, which voids the waits by the job's own rule. The bare container collapsed too, on a machine that it shared with its clients:
157,388 requests had no answer, and the generator was 156 ms late. So there is no ratio to it.

### Requests

The limit of a wait is its floor, which is network time, and what no design avoids on these machines: the client's trip to its gateway, at least 2 ms here, 0.6 ms for the bare
app's read or 0.8 for its write, and 0.4 for a write's sync at the voter. So the limit of the excess is **2.6 ms for a read and 3.2 ms for a write.** The limit of the mean is
0.12 × 88 ms of network time with ideal placement, and that excess: **13.3 ms.** The day's mean was 692 ms, and 39 ms after its first 325 s.

| Mean, in ms | Excess | Against the limit | Far copy | Sent late | Retrying | Client's trip | Forwarding | Queue | App | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| **Reads:** typical (45 to 55%) | 7.4 | 2.8× | 0 | 0.2 | 0 | 3.5 | 2.1 | 0.4 | 1.2 | 0 |
| 90 to 99% | 73 | | 15 | 2 | 0 | 24 | 15 | 12 | 5 | 1 |
| The slowest 1% of those answered | 1,687 | | 55 | 154 | **1,107** | 199 | 39 | 75 | 15 | 44 |
| **Writes:** typical | 24.4 | 7.6× | | 0.3 | 0 | 4.2 | 2.9 | 1.9 | 2.5 | **12.6** |
| 90 to 99% | 2,100 | | | 21 | **1,782** | 36 | 34 | 127 | 29 | 72 |
| The slowest 1% of those answered | 21,151 | | | 1 | **20,836** | 11 | 69 | 111 | 50 | 73 |

Commit and forwarding are less their round trips.

### Phases

| | Limit | Half had finished | The last | Why the last was last |
|---|---|---|---|---|
| Seven full copies after the deploy | 69 s for 8 GiB at 1 Gbit/s | 101 s | 165 s | Two came from one source, whose host withheld a third of its time. |
| Writes resume after the power loss | 0.6 s of timeout, and 0.1 for the app | | 1.0 s | The farthest continent's trip |
| Waits are normal after the power loss | 5 s are allowed | | 30 s | The heir was 78% busy with the backlog and its site's reads. |
| Waits are normal after the cut-off | | | 20 s | The heir's host withheld 30%. |
| A move stops writes | one round trip, and the app's start | | 0.37 s | |

### Machines

Percent of each machine's time. "Computing" includes the kernel, and so sending, of which the tunnel alone is about a tenth. "Withheld" is stolen time.

| | Computing | Waiting for the disk | Withheld | Idle | Cores: node; app | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| **Europe's peak, 500 to 598 s:** the primary | 60 | 2 | 6 | 33 | 2.4; 1.5 | 72 |
| the other machine at its site | 9 | 0 | 1 | 90 | 0.4; 0 | 21 |
| the near copy | 36 | 2 | 10 | 52 | 1.6; 0.8 | 29 |
| each of three far copies, with 150 to 300 reads a second | 16–19 | 2 | 13–25 | 55–69 | 0.8–1.0; 0.1 | 3–4 |
| **The collapse, 0 to 35 s:** the primary | 17 | 3 | **70** | 10 | 1.2; 0.5 | 24 |
| the other machine at its site | 8 | 0 | **1** | **90** | 0.4; 0 | 16 |
| **40 to 115 s:** the next primary | 42 | 3 | **35** | 20 | 2.0; 0.9 | 56 |
| **1,100 to 1,116 s:** the primary | 33 | 2 | **52** | 13 | 1.9; 0.6 | 50 |
| **1,300 to 1,320 s:** the primary | 47 | 2 | **30** | 22 | 2.0; 1.0 | 56 |
| the other machine at its site | 8 | 0 | **0** | **92** | 0.3; 0 | 21 |
| **1,547 to 1,580 s:** the primary | 32 | 2 | **51** | 15 | 1.8; 0.8 | 37 |
| the other machine at its site | 9 | 0 | **5** | **87** | 0.3; 0 | 12 |

Every copy wrote 32 MB/s to its disk at the peak, which kept that busy for a quarter to a third of the time. No link was near its limit, but during a full copy.

### What it says

1. **The typical write waits for its commit:** 12.6 ms beyond the round trip, half of its excess. That is coordination, and not work: the primary was a third idle.
2. **The tail is a slower machine, every time.** Each spell of refusals had a primary whose host withheld 30 to 70%. Of the slowest 1%, 97% of reads and 99% of writes were due in the first
   three minutes. The primary needs five of its eight cores at the peak, so it has no room for that.
3. **Its wait is then a timer's.** The slowest writes spent 98% of their time between attempts.
4. **Half of the machines do almost nothing.** In three of the four spells the site's other machine was nine tenths idle, on a calm host. Stolen time grows with load, so that overstates what it had to give.
5. **The deploy chose a machine that was known to limp.** Its node had said so a minute before.
6. **A far copy takes nearly a core** to follow, whether or not anybody reads there.

## After the first work on speed

**The question for separate machines.** Responses now leave with prompt cuts, followers work in batches, and a backlog waits behind one window. Each was timed on one machine. Which stages of the same day have shrunk, and does a primary on a starved host still collapse?

The same day on fresh machines, an hour later, at the commit "journal: record the storm beside 0.4.0, and what pacing costs". That is before the reviews' fixes, of which two cost a little: voters get no batches, and a prompt cut lists at most four writes.
Both faults came on time. A machine that was struck dropped its routes to the others, and at the power loss its node was also killed. The bare container's run failed at its start, by a mistake in its set-up.

**No promise was broken, and all 8.2 million requests were answered. The mean was 21.7 ms, and the score 125 ms.** The generator was 1.3 ms late at p99, so the waits count.
The mean is 1.6 times its limit, and 0.25 of the best site's network time, where the target is 0.18. Writes resumed 1.25 and 1.18 s after the faults, and four moves stopped them for at most 343 ms.

**These hosts were calmer, so this is no fair comparison with the first day.** The fairest stretch is Europe's peak, whose primary lost 6% of its time then and 3% now. At 570 s a write's median excess was 24.6 ms and is 11.4, and its p99 was 75 and is 37.

| Mean, in ms | Excess | Against the limit | Far copy | Sent late | Retrying | Client's trip | Forwarding | Queue | App | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| **Reads:** typical | 4.5 | 1.7× | 0 | 0.1 | 0 | 2.5 | 1.1 | 0.1 | 0.6 | 0 |
| 90 to 99% | 26 | | 1 | 0 | 0 | 11 | 8 | 3 | 3 | 0 |
| The slowest 1% | 149 | | **42** | 0 | 3 | **33** | **36** | **29** | 6 | 1 |
| **Writes:** typical | 9.6 | 3.0× | | 0.2 | 0 | 2.9 | 1.1 | 0.6 | 1.0 | **3.8** |
| 90 to 99% | 48 | | | 0 | 0 | 9 | 9 | 4 | 4 | **22** |
| The slowest 1% | 167 | | | 0 | 10 | **35** | **47** | 20 | 8 | **49** |

Of seven full copies, half had ended after 95 s, and the last after 170 s, against a limit of 69.

| Percent of the time | Computing | Waiting for the disk | Withheld | Idle | Cores: node; app | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| **Europe's peak, 500 to 598 s:** the primary | 55 | 2 | 3 | 41 | 2.2; 1.3 | 74 |
| the near copy | 29 | 2 | 6 | 64 | 1.2; 0.6 | 30 |
| each of three far copies | 13–16 | 1–2 | 3–19 | 64–83 | 0.7–0.8; 0.1 | 3–4 |
| **670 to 690 s, with a p99 of 200 to 460 ms:** the primary | 45 | 2 | 0 | 54 | 1.8; 1.2 | 71 |
| its near voter, which was also being given a copy | 30 | 2 | **54** | 15 | 1.8; 0.4 | 36 |
| **1,670 to 1,690 s, with 140 to 260 ms:** the primary | 45 | 1 | **19** | 33 | 2.0; 1.2 | 55 |
| the other gateway at its site | 12 | 0 | **48** | 40 | 0.5; 0 | 18 |

### What stands in the way

1. **The tail is still a slower machine, but no longer only the primary's.** Three quarters of the slowest 1% were due away from the start, the faults and the moves. In the two spells above it was the near voter, and then a gateway.
   The client's trip and forwarding, which a starved gateway lengthens, are half of the tail. A gateway that limps could fail its health check while its neighbour is calm, and a second near voter would hide a slow one.
2. **A copy was built on the only near voter,** which had little room left for that.
3. **A fifth of the slowest reads had no near copy yet.**
4. **The node still takes 1.6 times the CPU of the app and its reader,** and a far copy 0.7 of a core. No primary was starved by more than a fifth in the stretches that were looked at, so this day does not show whether one would still collapse.
5. **The planner moved the primary to New York for 19 s,** with 9% of the requests there, on its way from Tokyo to Paris. That cost one more stop of writes.

## After the work on bad seconds

**The question for separate machines.** Stalled gateways now leave their load balancer, votes are lent sooner, and the gate is shorter. Stalls were only imitated on one machine, which also cannot hold five copies of 8 GiB.
What sets the score on real hosts now, at `session` and at `linearizable`, and what does the bare container score on such a host in the same hour?

One day at each level, in turn, on the same fourteen machines, at the commit "journal: add a pair of runs with few writes". That is before the reviews' fixes, and with a cheaper flight that was then taken out.
All four faults came within 13 ms of their time. The bare container ran beside the first day, on a machine that it shared with its clients. These are single runs, on hosts with other tenants.

| | Bare | `session` | `linearizable` |
|---|---|---|---|
| Promises broken | 0 | 0 | 0 |
| Writes in doubt; without a key and broken off | | 4; 3 | 4; 5 |
| The generator's p99 lateness, in ms | 1.0 | **4.5, so its waits do not count** | 1.0 |
| Mean wait, in ms | 88.6 | 21.0, or 0.24× | 58.7, or 0.66× |
| Its network time | | 12.1 | 41.2 |
| Its excess away from faults and moves | | 8.0 | 14.4 |
| **Score,** in ms | 3.9 | **140** | **177** |
| p99 excess of reads: Asia; Europe; America | 3; 3; 4 | 25; 37; 52 | 49; 35; 103 |
| Of writes | 0 | 41; 50; **140** | 55; 58; **177** |
| Writes resume after the power loss; the cut-off, in s | | 1.0; 1.1 | 1.1; 1.4 |
| Moves, and their longest stop | | 4; 349 ms | 5; 298 ms |
| Full copies begun | | 8 | 8 |

The bare container's writes show no excess, since their floor includes a voter's round trip.

| Mean, in ms | Excess | Against the limit | Far copy | Sent late | Retrying | Client's trip | Forwarding | Queue | App | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| **`session` reads:** typical | 4.4 | 1.7× | 0 | 0.1 | 0 | 2.4 | 1.1 | 0.1 | 0.7 | 0 |
| The slowest 1% | 90 | | **32** | 2 | 1 | 11 | 12 | **29** | 3 | 2 |
| **`session` writes:** typical | 9.6 | 3.0× | | 0.2 | 0 | 2.8 | 0.9 | 0.5 | 1.1 | **4.0** |
| The slowest 1% | 152 | | | 1 | 8 | 6 | 22 | **49** | 16 | **52** |
| **`linearizable` reads:** typical | 10.5 | 4.0× | 0 | 0.1 | 0 | 2.6 | 3.0 | 1.1 | 1.2 | 2.5 |
| The slowest 1% | 117 | | 0 | 0 | 5 | 7 | **76** | 13 | 5 | 13 |
| **`linearizable` writes:** typical | 10.1 | 3.2× | | 0.1 | 0 | 2.4 | 0.9 | 0.6 | 1.2 | **5.0** |
| The slowest 1% | 256 | | | 0 | 45 | 5 | 58 | **67** | 17 | **64** |

| Percent of the time, at `session` | Computing | Withheld | Idle | Cores: node; app |
|---|---|---|---|---|
| **Europe's peak, 500 to 598 s:** the primary | 50 | 3 | 46 | 1.9; 1.3 |
| the clients' machine | 19 | **55** | 25 | |
| **After the cut-off, 1,205 to 1,290 s:** the heir | 51 | **20** | 28 | 2.2; 1.3 |
| the other machine at its site | 14 | 4 | 82 | 0.6; 0 |

### What stands in the way

1. **One minute sets both scores:** the one after the cut-off. Of the slowest 1% of writes, 69% and 90% were due within a minute of a fault. The next worst figure for writes is 50 to 58 ms.
   The heir's host withheld 20 and 26% of its time, and the heir was America's only copy for those 20 s. It stayed the primary for 115 and 57 s, while its neighbour was three quarters idle.
2. **A useless copy began in that minute, both times.** Six to eight seconds into the cut-off, the planner dropped a copy in Asia and began 8 GiB on the near voter. Thirteen to fifteen seconds later the node was back, and that copy was dropped.
   The writes' p99 was 190 to 270 ms until about then, and near 100 after. That is no proof of cause. To try: begin no copy while a failover's backlog lasts, or before the node has been away for half a minute.
3. **Even the calmest stretches miss the target.** With 3,400 requests/s the writes' p99 excess was 10 to 15 ms, and at the peak 20 to 30. A typical write is no quicker than on the day before.
4. **The mean at `linearizable` could meet its target on network time alone,** which is 0.46×. Its excess is 14 ms, of which 11 are waits for a quorum beyond the floor.
5. **The planner still went by way of New York at `linearizable`,** for 41 s, and after the power loss at `session` it gave up Seoul's copy and then built another there.
6. **The clients' own host can void a day.** It withheld 55% at Europe's peak, and the reads' median excess rose from 3 to 15 ms, though the primary was half idle.

## After the work on failovers

**The question for separate machines.** An absent copy is now waited for, and a strained heir hands back ([how](after-a-failover.md)). The simulation could not show that this lowers the score, and one machine cannot hold five copies of 8 GiB.
What does the day score now, at `session`, at `linearizable`, and with leases, which have not been played since 0.3.0? And do the swings and the flash crowd meet their targets at full size?
Each needs the main job's twelve machines and one for its clients. The three run side by side, so that they and the bare container share an hour.

One day of each kind, at 04b2055a, on forty virtual machines of 8 cores. Each machine could send 1 Gbit/s to each other site, so a site could send twice the job's limit. All six faults came within 13 ms of their time.
The machines that timed leases may have shared hosts, which a real cluster must rule out.

**All four runs are void, and the day is not won.** The hosts withheld a tenth of all the machines' time, and 13 to 56% of the clients'. That was not these clusters' own doing: with only seven machines at work, four still lost 16 to 29%.

| | Bare | `session` | `linearizable` | With leases |
|---|---|---|---|---|
| Promises broken | 0 | 0 | 0 | 0 |
| Requests with no answer, or in doubt | 0 | 0 | 24 | 271 |
| The generator's p99 lateness, in ms | 3.0 | 2.6 | 2.9 | 12.6 |
| Withheld from the clients' machine | 13% | 15% | 20% | **56%** |
| Mean wait, in ms | 89.4 | 27.1, or 0.30× | 67.0, or 0.75× | 80.1, or 0.90× |
| Its network time | | 14.0 | 39.5 | 40.1 |
| Its excess away from faults and moves | | 11.9 | 24.6 | 29.9 |
| **Score,** in ms | 46 | **307** | **238** | **460** |
| p99 excess of reads: Asia; Europe; America | 9; 22; 10 | 54; 82; 36 | 72; 143; 72 | 100; 147; 75 |
| Of writes | 4; 46; 7 | 170; **307**; 129 | 156; 223; **238** | 188; **460**; 108 |
| Writes resume after the power loss; the cut-off, in s | | 1.1; 1.0 | 1.0; 1.1 | 1.5; 0.9 |
| Moves, and their longest stop | | 4; 385 ms | 4; 363 ms | 6; 384 ms |
| Attempts that failed around a move | | **3,821** | 0 | 0 |
| Full copies begun | | 5 | 5 | 5 |

| Mean, in ms | Excess | Far copy | Sent late | Retrying | Client's trip | Forwarding | Queue | App | Commit |
|---|---|---|---|---|---|---|---|---|---|
| **`session` reads:** typical | 5.3 | 0 | 0.2 | 0 | 3.3 | 0.8 | 0.1 | 0.8 | 0 |
| The slowest 1% | 112 | **29** | 0 | 1 | 15 | 24 | **36** | 5 | 2 |
| **`session` writes:** typical | 13.4 | | 0.3 | 0 | 3.9 | 1.5 | 0.7 | 1.4 | **5.6** |
| The slowest 1% | 938 | | 0 | **632** | 8 | 77 | 110 | 32 | 79 |
| **`linearizable` reads:** typical | 17.7 | 0 | 0.3 | 0 | 4.3 | 4.3 | 1.0 | 1.4 | **6.5** |
| The slowest 1% | 160 | 0 | 0 | 4 | 22 | **114** | 8 | 3 | 9 |
| **`linearizable` writes:** typical | 21.7 | | 0.4 | 0 | 4.5 | 2.9 | 1.5 | 2.3 | **10.2** |
| The slowest 1% | 374 | | 0 | **103** | 13 | 68 | **100** | 18 | 71 |
| **Reads with leases:** typical | 23.2 | 0 | 1.5 | 0 | **12.5** | 4.9 | 0.7 | 1.3 | 2.4 |

### What it says

1. **The planner's faults did not recur,** with a wait for absent copies that [has since been taken out](after-a-failover.md#an-absent-copy-is-waited-for). No copy began in a cut-off, no working copy was given up for an absent one, and no primary stopped at New York on its way to Paris. Five copies were begun, against eight.
   At `session`, 1% of the slowest writes were due within a minute of a fault, against 69%. But that heir's host was calm, and the rest of the day was far worse, so this shows no gain in the score.
2. **A starved continent set the score at `session`.** From 790 to 890 s, hosts withheld 34% from the primary, 27% from its near voter, and 21% from the one other machine in Europe. The voter was also being given the lost copy.
   The primary began to refuse writes, and fled across the Atlantic. Its successor refused more for 8 s, and the writes' p99 in those ten seconds was 7.5 s.
3. **At `linearizable` it was starved hosts at two peaks.** After the power loss the near voter lost 40%, and the heir 16%. Later the second heir lost 37%, and left only after 40 s of that.
4. **The day's first ten seconds are always among its worst,** with a p99 for writes of 0.9 to 1.8 s. The day begins at Asia's peak, on a primary that has just been deployed with a cold cache. At `session` the first tenth has a fifth of the slowest requests.
5. **Leases took a read's wait for a quorum from 10.4 to 2.0 ms in Asia,** and from 4 to 6 ms to under 3 elsewhere. That day's clients were so starved that nothing else can be read from it.
   Its power loss struck two seconds after a flight from a starved host, and left only that host to take over. Nearly all its unanswered requests were due in the eight seconds around that.
6. **The bare container scored 46 ms here, and 3.9 on the calmer hosts before.** So a target of 10 ms above it cannot be judged on hosts that other tenants load. Driftwell feels them more: a write needs the client's, a gateway's, the primary's and a voter's machine to be running, where the bare app needs one.

**What is left to try.** On calm hosts the steady p99 of 15 to 30 ms is the limit, and only a cheaper commit can lower that. On starved ones, only headroom helps: the primary needs nearly four of its eight cores at the peak, and its node takes 1.3 to 1.6 times what the app does.
Warming a deployed primary's cache before it takes requests would cure the start, at the price of a slower deploy.

### Swings, crowds and a generated day

These followed on the same machines, at 64bb04bb, with 8 GiB and the full load. They are single runs, and all are void: their generators were 2.6 to 7.5 ms late. No promise was broken.

| `-bench Swing` | `session` | `linearizable` | Target |
|---|---|---|---|
| Copies begun in any ten minutes after the first swing | 1 | 1 | 1 |
| Mean wait, in ms | 297 | 259 | |
| Against the best fixed placement's network time | **11.7×** | **2.2×** | 1.1× |
| Requests with no answer | **16,019** | **896** | 0 |
| Moves; their longest stop; attempts that failed around them | 7; 375 ms; 94,816 | 5; 359 ms; 71,484 | |

**Both collapsed in their first minute, before any swing.** The load begins at its peak, on a cold primary, whose host withheld 36 and 26%. It fled to Seoul after 4 and 19 s, where the cache was colder, and the host withheld 36 and 14%.
Requests were refused until 86 and 58 s. Meanwhile the planner began two full copies, 4 to 7 s in, and Asia had no other copy to send them from. So these runs say little about swings, and show that a cold start at the peak on starved hosts still collapses.
To try: begin no optional copy while the primary refuses requests, and warm a new service's primary and its standby at the deploy.

| `-bench FlashCrowd` | `session` | `linearizable` | Target |
|---|---|---|---|
| From the crowd to the start of its copy | 2.8 s | 4.2 s | |
| The copy | 114 s | 167 s | |
| From its end until the primary is there | 8.6 s | 8.2 s | 10 s |
| From a crowd beside a copy until the primary is there | 9.4 s | 8.7 s | 30 s |
| The longest stop for a move | 414 ms | 382 ms | 500 ms |
| Attempts that failed around the two moves | **1,786** | 0 | 0 |

All their requests were answered. Why the attempts failed at `session` was not traced.

**A generated day,** `-day 91237` at `session`, had plateaus of demand and 5.7 million requests. Nothing was tuned to it. Hosts withheld 3 to 9% from the nodes over the day, and 14% from the clients.
Its mean was 33.8 ms, of which 21.0 were network time. That is 0.36× the bare container's 93.4, against a target of 0.30. It scored 358 ms, by Asia's writes, where the bare container scored 14.
Three of its nine moves were flights from stalled hosts, and 2,038 attempts failed around the moves. Writes resumed 1.0 and 1.2 s after the faults. Of the slowest reads, 96% were due in the day's first tenth, and nearly all of those had no near copy yet.
