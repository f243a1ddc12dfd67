# Overload: serve what can be served, and refuse the rest

**Problem.** With clients that abandon an attempt after 0.3 to 3 s and retry, a backlog fed itself. The gate let up to 1,024
writes into the app and queued the rest for 10 s, so nearly all work was done for clients that had gone. Cuts stopped being quiet,
readers stood still, and their reads fell on the primary. A handover could not drain the app. `make bench-overload` reproduces it.

The gateway's part has since been [replaced](window.md). [docs/reference/http.md](../docs/reference/http.md#overload) says what is done now, and the tables for [one core](#where-it-stands) and [two](#with-two-cores) how well.

## How many requests enter the app

`primary/admission` has a queueing model of nine kinds of app in virtual time (`go test ./internal/replica/primary/admission -v`).
This is the share of capacity that was answered at twice the capacity, and the p99 wait in ms, with seed 1:

| App | A fixed limit of 32 | Gradient: twice the shortest time over the mean | **Experiments with throughput** |
|---|---|---|---|
| One lock, 0.5 ms | 100%, 272 | 100%, 302 | 100%, 277 |
| One lock, 20 ms | 100%, 954 | 100%, 503 | 100%, 325 |
| An unfair lock | 100%, 500 | 99%, 366 | 99%, 422 |
| A lock, and 2% long polls | 100%, 329 | 100%, 303 | 100%, 394 |
| Eight cores | 100%, 294 | 100%, 296 | 100%, 335 |
| Calls out for 100 ms, 200 at once | **16%** | 100%, 650 | 98%, 389 |
| The same, for uneven times | **16%** | **1%** | 99%, 350 |
| Calls out, but rejects 5% at once | **32%** | **2%** | 99%, 562 |

The gradient limiter is in "admission: try a gradient limiter, for comparison", and the next commit removes it. It takes the shortest
time for the app's own, which one cheap request disproves. Only a change of the limit shows whether requests queue or run side by side.

Wrong guesses on the way:

- **Comparing latencies between rounds.** The first requests of a round to finish are the quick ones, so the limit drifted upwards, to 1,024
  behind an unfair lock. Counting answers over the time for which the app was busy has no such bias.
- **Experimenting in every round.** A quarter of the time was spent below the best limit, and a backlog at 80% was refused. It now rests.

## A backlog or an overload

CoDel refuses whenever a queue has stood for an interval. With that rule in place of ours, the model's 18 two-second stalls at 80%
load had 26,959 requests refused, against none. So the controller adds up how much the queue *grows* while the app works. A stall or a
burst is one measurement, however large. Newest-first was not built: retries of reads look new, so it would only move the backlog into the clients.

## A slowdown or an overload

A queue also grows when the host is busy or the app is cold, and that passes. Refusing then [failed clients for nothing](bugs/a-busy-host-refused-what-it-could-serve.md).
Waiting longer for every queue breaks the p99 of a true overload. But the two differ in their arrivals: in a slowdown they stay at a rate that the app has lately kept up with.
So only such a queue gets more time. These are seeds that failed in the model:

| | 60fc4d91 | Slowdowns get time | And the limit stays at 32 in a slowdown | It stays there outside any overload | **The same, but only up to 250 ms in the app once demand has risen** |
|---|---|---|---|---|---|
| A crowded machine | 24 of 24 | 4 of 24 | 0 | 0 | 0 |
| Slow for a while | 24 of 24 | 0 | 0 | 0 | 0 |
| A slow warm-up | 24 of 24 | 0 | 0 | 0 | 0 |
| A backlog after a stall | 5 of 48 | 0 | 0 | 0 | 0 |
| True overloads | 14 of 48 | 14 of 48 | 3 of 24 | 6 of 24 | 6 of 48 |
| Very slow apps | 33 of 48 | 33 of 48 | 16 of 24 | 16 of 24 | 32 of 48 |

From the third column on, a slow app's queue is measured every six requests in place of eight. Each miss in true overloads is the slow lock's p99, at 1.0 to 1.1 s where the bound is 1.

On real processes, a rolling restart ran with one core for each node and `noise_percent: 62`, both builds at once. The new one was that of the third column. Other work shared those cores.

| Load average on 32 cores | 32 | 33 | 47–57 | 71 | 77–81 | 67 |
|---|---|---|---|---|---|---|
| Failed attempts, 60fc4d91 | 175 | 285 | 824 | 14,571 | 30,993 | 7,593 |
| New | 0 | 0 | 0 | 10 | 59 | **888,811** |

The 10 and the 59 were clients' timeouts. In the last run, nodes stood still for long enough to be taken for down before any queue had grown.
Failover followed failover, and the retries swamped the nodes for good. One run does not show whether later refusals make that likelier.

- **Wrong guess: that the members' queues were the main cause.** On real processes it was mostly the gateway's watch on its run queue.
- **Trusting a proof five seconds after a refusal** made a lasting mild overload alternate with waits of 3 s. It is now twenty.
- **Applying the floor before the limit's own rules** began a rest each time, which delayed the fall in a true overload.

## The gateways

The first version refused all that had waited 100 ms, and took one from a gateway's window for each. On a busy core every hiccup then
emptied the queue and shut the windows, and distant gateways grew back more slowly: they got a sixth of the primary's own gateway's share. Now
newcomers are refused in proportion to the wait, and a gateway that refuses more grows faster. All three then got the same share.
No message was added to the protocol, since the refusals themselves say how much the primary takes.

A gateway's own refusals were at first held for 50 to 150 ms each. When the node was short of CPU, clients abandoned those too, and each new
connection cost more than a refusal. They now leave together every 100 ms, which still slows a client that retries at once.

## Quiet cuts

Readers see only cuts at which no write was running, and there were three ways to have none.

- **Slow writes that overlap.** The gate now stays shut until they have finished, for a tenth of the time at most. Showing unquiet cuts was
  rejected on paper: an app may rely on a mutex of its own to hide a half-done write.
- **No spare CPU.** A cut waited 20 ms for a write, when one turn of the scheduler took longer. Quaystall on one core made 6 cuts a second, of which 5 were
  unquiet, and answered 14% of its capacity at twice the load. With the waits scaled by the time that a seal takes, all were quiet, and it answered about 55%.
- **Reads that had come to the primary** slowed its writes past the 20 ms, which kept them coming. The app that opens SQLite for each request was
  stuck so at 1,039 requests/s. A service with readers now waits for writes of up to 60 ms, and it made 1,490.

Those are single runs on a shared machine.

## The first measurements

`make bench-overload`, one run each on an idle 8-core virtual machine that also ran the clients. Each of three nodes has **one core** for
its gateway, member and containers. Each build is offered multiples of its own capacity, which other work had raised meanwhile. The checker passed in all.

| | Capacity before, and now | Useful answers at 1.5, 2 and 4 times, before | Now (target: 90%) | p99 of admitted attempts, s (target: 1) | Refused in a failover (target: 0) |
|---|---|---|---|---|---|
| Quaystall, linearizable | 1,559; 2,289 | 3, 0, 0% | 111, 90, **31%** | 0.5, 0.9, **1.0** | 0 |
| session | 1,714; 2,545 | 112, 96, 38% | 97, **80, 11%** | 0.8, 0.6, **2.2** | **27,511** |
| Mapped, linearizable | 2,533; 4,193 | 1, 6, 9% | **55, 26, 2%** | 0.4, 0.7, **2.5** | **14,212** |
| session | 3,295; 4,504 | 26, 25, 13% | **47, 13, 4%** | 0.5, **2.0, 2.4** | 0 |
| Reopening, linearizable | 1,020; 1,299 | 66, 5, 0% | 125, 123, **80%** | 0.4, 0.2, **2.0** | 0 |
| session | 933; 1,472 | 116, 136, 137% | 114, 116, **80%** | 0.3, 0.3, 0.4 | **3,466** |
| Slow, linearizable | 357; 345 | 48, 42, 19% | 101, 91, **88%** | 0.4, 0.5, 0.7 | 0 |
| session | 364; 329 | 42, 42, 25% | 103, 99, 97% | 0.4, 0.4, 0.6 | 0 |

- Every move at twice the capacity succeeded at its first attempt, and no failover left a request unanswered. The primary's node took at most 294 MiB.
- Waits were normal within 5 s after 17 of the 24 overloads, 6 of the 8 moves, 6 of the 8 stalls, and **1 of the 8 failovers**. Five more of those took 6 to 8 s, counted
  from the loss of power. A backlog of 1.3 s takes 5 s to drain at 80% by arithmetic alone.
- A share above 100% means that reads, which are cheaper, made up more of the answers.
- The reopening app also left 45 and 101 requests unanswered at 80%, before any overload.

**What is missed is the cost of refusing.** A refusal takes some 60 to 90 µs, nearly all of it in `net/http` and the kernel, and these clients make about three
attempts for each request that is refused. At 15,000 to 20,000 refusals a second that is most of every node's one core. So the targets are about met where
the app is the bottleneck, and missed where the app is nearly as cheap as a refusal and shares a core with its gateway.

## Cheaper refusals

The table above is from before this work. A profile at twice the mapped app's capacity showed the nodes' own cores to be the limit, while the
clients' cores were half idle. It was flat: writing the refusal to the socket took 12% of a core, reading 7%, parsing 5%, and the gateway's own steps little more.

These are useful answers at 1.5, 2 and 4 times capacity, from one run each of `make bench-overload`. The capacity found is in brackets. It varies
by a fifth between runs, and a low one flatters its row. The checker passed in all.

| | Quaystall, linearizable | session | Mapped, linearizable | session |
|---|---|---|---|---|
| Before, again | 106, 84, 10% (1,956) | 104, 88, 33% (2,029) | 69, 16, 5% (3,729) | 33, 19, 3% (5,375) |
| **Refusing below `net/http`'s server** | 121, 128, 67% (1,727) | 89, 86, 30% (2,355) | 39, 22, 1% (3,705) | 53, 44, 16% (4,759) |
| That, and a first window of a quarter | 127, 128, 68% (1,793) | 112, 106, 73% (2,181) | 83, 72, 18% (3,488) | 65, 58, 22% (4,690) |
| That, and a first window without the queue | 106, 106, 11% (2,153) | 89, 79, 22% (2,264) | 88, 59, 16% (3,725) | 65, 42, 11% (4,945) |

Those runs alone would not decide it. Prototypes were also compared at fixed rates, each case on one machine:

| | Quaystall, linearizable (2,150) | session (2,250) | Mapped, linearizable (3,800) | session (4,800) |
|---|---|---|---|---|
| Before | 84, 80, 1% | 105, 85, 21% | 73, 47, 7% | 59, 30, 8% |
| A first window of a quarter, and `Retry-After` always up to 10 s | 98, 73, 18% | 103, 101, 36% | 101, 65, 9% | |
| Those, and refusing below the server | 94, 88, 63% | 107, 100, 75% | 91, 86, 35% | 78, 66, 23% |

- **Refusing below the server is kept** (`port.Screen`). In the prototype's profile a refusal cost about half as much. The version that is kept builds each answer
  with the gateway's usual code, where the prototype had fixed bytes, and was not profiled. It helps only plain HTTP/1.1. It raises the curve, and does not end the collapse.
- **A smaller first window is not kept.** The worst seconds are an overload's first four, when the window still has room for the whole queue. Both variants also
  shrank it for each client that left. A flat quarter did best, but it fails the throttle's own test: where a member refuses without a long queue, a seventh of the
  answers are lost. Sizing it by the last answer's time in the queue passes, and is in "gateway: try a first window that leaves out the queue, for comparison". Its gain was unclear.
- **A longer `Retry-After` is not kept.** These clients give up after 3 s, so it gains by sending them away, and it would prolong every mild overload.
- **Wrong guess: that the gateway's own work mattered.** Skipping the token and the JSON inside the handler gave 51, 17 and 7% for the mapped app at `session`, against 42, 28 and 5%.
  Holding each refusal for 200 ms as well gave 59, 18 and 2%. A client that ignores `Retry-After` backs off anyway, so by arithmetic that saves one of its seven attempts.

Recovery did not improve. Of the four failovers in each row of the first table, 2, 3, 3 and 2 had requests refused, and 1, 1, 0 and 1 were normal within 5 s.

## Overloads that nothing noticed

Listing the clients' attempts second by second showed that the worst collapses had almost no refusals at all. At four times the mapped app's capacity,
228 attempts a second were answered, 1,100 refused and 11,900 abandoned. In a profile of such a collapse the node's own process had nine tenths of its core, and the app a twentieth.
The excess was waiting in Go's run queue and in the kernel, so no member's queue grew. The commit path waited there too, at each of its steps.

- **A gateway now watches the run queue** (`gateway/saturation.go`), and begins to throttle when that has been long for 200 ms. With it, that run's 5% became 18 to 55%.
  It also fired in failovers at 80%, and then starved its own clients for seconds while the other gateway sent everything on. So a new primary has four seconds' grace.
- **A first window shrinks in one pass.** Each request that waited too long gives up the part of its place that it spent waiting. That does what the flat quarter did, and loses
  nothing where a member refuses without a long queue. It applies only within half a second of a refusal, or one hiccup at 80% would shut a window that was about to be lifted.
- **A queue that clients leave as fast as it grows** never counted as an overload, and neither did one at a snapshot reader, whose every replacement began a new grace. Both do now.
- **Live readers restarted** because load made some read slow at every moment ([bugs.md](bugs.md#reader-a-live-reader-was-replaced-because-it-was-overloaded)). That is now rarer, and has not ended. A reader whose reads are all slow is also given longer to drain.

Other designs, each run once or twice at four times a fixed capacity (2,400 and 4,400). Machines differ by more than most of these differences.

| | Quaystall, linearizable | Mapped, session |
|---|---|---|
| **Refusals from fixed text, written by one goroutine every 100 ms** | 57, 65, 96% | 23, 25% |
| The same every 10 ms, to keep fewer connections | 49, 76% | 18, 23% |
| The same every 250 ms, so that clients make fewer attempts | | 33% |
| Two threads for Go on the one core | 50, 108% | 18, 26% |
| At most 500 connections, and the excess waits in the kernel | 50% | 37% |

The last bounds what refusals cost, and is in "port: try leaving an overload's excess in the kernel, for comparison". It is not kept. Some 14,000 attempts a second were
abandoned unread, and a health check or another tenant's request waits among them. Holding a refused connection until its client leaves was not built, because
a new connection costs more than a refusal, and such a client makes more attempts than one that is told to wait. The containers already have four times the weight of the node's one thread.

**Where the time goes.** A refusal still takes about 50 µs on these virtual machines, with cold caches: 19 to write, 13 to read, 9 to parse, 6 in the gateway and 6 in the scheduler.
At four times the mapped app's capacity each node gets 10,000 a second, which is half of its core. The two system calls alone would take a third, so 90% is out of reach
while such an app shares one core with its gateway. The first two seconds also open thousands of connections, and the p99 is mostly theirs.

## Why a failover at 80% becomes an overload

In the runs that were traced, with Quaystall and the mapped app, no draining queue was misjudged. The backlog did not drain. The other two apps' refusals were not traced.

- An abandoned attempt costs about 300 µs at its gateway, for a new connection, the forwarding and the cancellation. A waiting client makes one about every second. So a backlog
  of 700 requests takes the fifth of the core that was spare, and a second without a primary leaves more than that. Serving the newest first would not help, since the same number wait.
- The reads of the backlog went to the new reader beside the primary, which is cold and has a quarter of its weight. It answered as few as 80 a second, where the primary's container had answered
  over 1,000. For four seconds the primary now takes what would queue there. Quaystall collapsed in 2 of 7 failovers without that, and in 0 of 6 with it. That is few runs, and on the
  quickest machine it cost a second.

### Three designs that did not end it

Each was switched on and off between failovers of one cluster (`-overload-failovers`). The figures are the mean wait in seconds over the 15 s after each loss of power.
Failovers on one cluster tend to get worse as they go on, and two with the same design differ by up to twenty times. **None of the designs clearly won, and none is kept.**

**Pacing at the gateways** held the backlog there, and sent the primary a window that kept its queue short. On one core:

| | Mapped, linearizable | Reopening, linearizable | Quaystall, session |
|---|---|---|---|
| No pacing | 0.29, 6.8 | 4.3, 2.5 | 0.20, 0.61 |
| Oldest first, beginning with 250 ms of the outage's requests | 14, 17 | 0.96 | 0.11, 0.12 |
| Oldest first, beginning with 50 ms | 4.6 | 5.4 | 0.23, 0.14 |
| Newest first, beginning with 50 ms | 0.86 | 0.99 | 0.15, 0.40 |
| Newest first, only once an answer was late | 9.2 | 0.98 | 0.67, 0.09 |

The best of those was made to refuse after 8 s, and to let nothing pass a request of 3 s. It is in "gateway: try pacing a failover's backlog, newest first, for comparison".

| | Mapped, linearizable | session | Quaystall, linearizable | Reopening, linearizable | Slow, linearizable | With refusals | Normal in 5 s |
|---|---|---|---|---|---|---|---|
| No pacing | 0.85, 1.9 | 0.10 | 2.4, 3.4 | 0.13, 0.18 | 0.37 | 5 of 8 | 1 of 8 |
| Pacing | 0.50, 3.9 | 0.05 | 3.9, 3.5 | 0.15, 0.11 | 0.23, 0.20 | 4 of 9 | 5 of 9 |

It ended mild backlogs sooner, and did nothing for the bad ones. It also cost an idle, distant primary's backlog another round trip, which `TestFailoverWastesNoTimeAndRaisesNoStorm` forbids.
The switch was faulty, and gave at least one of Quaystall's unpaced runs an early refusal.

**Wrong guess: that an abandoned attempt is dear because it is forwarded.** A node that was only a gateway took about half of its core whether it held them or sent them on.
Its profile is flat: accepting the connection, parsing, growing a stack and collecting. On the primary's node that leaves too little for the backlog, so only fewer attempts help, and only a refusal
brings those about. Joining a retry to its key's attempt would not save that cost, and was not built. Nor were larger cuts, since they already grow with the time that a seal takes.

**Newest first at the member,** for 10 s after a failover, is in "admission: try serving a failover's backlog newest first, for comparison". On two cores:

| | Quaystall, linearizable | session | Mapped, linearizable | session | Slow, linearizable | session |
|---|---|---|---|---|---|---|
| In order | 2.1, 4.5 | 0.05, 0.09 | 0.14, 0.23 | 0.07, 0.08 | 0.21, 0.19 | 0.26, 0.26 |
| Newest first | 7.8, 4.0 | 0.09, 0.07 | 0.15, 0.14 | 0.07, 0.07 | 0.17, 0.17 | 0.19, 0.18 |

It helps the slow app, whose waits were normal up to 2 s sooner. In the model, after an outage of a second, it cut the late requests by 60%. But it more than doubled the abandoned attempts,
and raised patient clients' p99 from 1 s to 3.

**Refusing sooner,** once 40% of a gateway's clients have been leaving for 2 s while answers are late, is in "gateway: try refusing once many clients leave while answers are late, for comparison".
On one core it gave 0.31 and 0.19 against 0.43, 1.2 and 3.5 for the mapped app, 4.8 against 1.6 and 11 for Quaystall, and 0.23 and 0.71 against 0.53 and 1.2 for the reopening app.
In two of its three best runs it refused nothing, so that gain was chance. It can only add refusals, but it is the one to try again with more runs.

**In the model,** an attempt that is abandoned takes 300 µs from an app that serves 2,000 requests a second and is offered 1,600. The backlog of a 0.7 s outage drains in 4 to 5 s.
After 1 s it grows instead, and after 2 s next to nothing is answered until the refusals begin, in the fifth second. To refuse after one second in which clients leave, even in a warm-up, ended that at once.
But it refused 1,200 to 3,000 requests in stalls whose backlog could have been served, which `TestABacklogIsServedThoughItsClientsKeepRetrying` forbids. A member cannot see what a retry costs its gateway.
`TestAFailoversBacklogIsServedThoughItsRetriesTakeTheAppsProcessor` is the expected failure.

## Reads that starved the writes

The reopening app left 72 to 137 requests unanswered at a steady 80%, with no fault. `-overload-trace` showed a cycle of three seconds. Its capacity is reached
with all reads at a copy 20 ms away. Once the primary's queue was short, gateways sent them back to the reader beside the primary, where they took the CPU that the writes needed.
The gateways' one average of the queue did not show that. The reads themselves waited for 2 ms, and the writes, which waited for 300, came back in bunches that each counted as one sample.
So the reads left again only when writes were refused.

Writes now have an average of their own, for whose sake a read goes up to 50 ms further. The copy's own queue counts against that, but only while the writes wait for less than 50 ms.
Without that last condition, an overloaded copy's reads came to the primary, and at four times capacity it answered a tenth of the writes.
Reads still move back and forth, about once a second, and the p90 wait of half a second swings between 70 and 270 ms. Moving only a share of them was not built.
In the four runs since, at both levels and on one core or two, no request went unanswered at that load.

## Counting demand

Counting only answers hid the part of a crowd that was refused, and put a request where its last attempt went. The primary cannot do better, since most refusals never reach it.
So gateways report six bytes for each keyed attempt with their counts, and every member keeps the first of each key (`telemetry.Tally`). The keyed retries are also a sample of all retries, from which
those of reads are estimated. In a test where nine attempts in ten are refused, writes are right to within 1%, and reads to within 1% at the large site and 13% at the small one.
Marking a refusal's session token was rejected on paper: it misses abandoned attempts, and clients that send no token.

## Where it stands

`make bench-overload`, one run each on an 8-core virtual machine, with **one core** for each node as before. The checker passed in all. Misses are in bold.
A dash means that waits were not normal for three seconds in a row within the phase, which lasts 10 s, or 15 s for a failover.

| | Capacity | Useful answers at 1.5, 2 and 4 times (90%) | p99 of admitted attempts, s (1) | Normal after each, s (5) | After a move; a stall; a failover, s (5) | Refused in the failover (0) |
|---|---|---|---|---|---|---|
| Quaystall, linearizable | 2,174 | 104, 103, **73%** | 0.9, 0.9, **1.2** | 3, 2, 4 | 2; 2; **7** | 0 |
| session | 2,604 | 112, **89, 67%** | 0.6, 0.6, **1.01** | 1, 3, 5 | **–**; **–**; 5 | **844** |
| Mapped, linearizable | 3,570 | 110, 91, **28%** | 0.6, **1.1, 1.8** | 4, 2, 5 | 3; 2; **–** | **39,280** |
| session | 4,217 | **75, 67, 18%** | 0.98, **1.6, 2.4** | 4, 3, **–** | 3; 2; 2 | 0 |
| Reopening, linearizable | 2,397 | 96, **81, 81%** | 0.4, 0.2, 0.8 | **6**, 5, **–** | **–**; **–**; **–** | **9,938** |
| session | 1,911 | 98, 99, 108% | 0.3, 0.3, 0.5 | **–**, 3, **–** | 2; 2; **7** | **3,904** |
| Slow, linearizable | 361 | 95, 92, **84%** | 0.3, 0.5, 0.5 | 3, 2, **7** | **–**; 3; **–** | **641** |
| session | 350 | 96, 92, **84%** | 0.4, 0.3, 0.7 | 1, 5, 4 | 3; 2; **7** | 0 |

- Every move succeeded at its first attempt, no failover left a request unanswered, and the primary's node took at most 296 MiB.
- **Recovery and failovers are no better than in the first table.** Five failovers of eight had refusals, against three.
- The reopening app left **72 and 119** requests unanswered at 80%, before any overload. Its capacity has grown by a third or more since that table.
- Six readers were started during the 24 overloads.
- The slow app's figures vary with the machine. In turn on eight machines it gave 77 to 86% at four times before these changes, and 80 to 93% after.

That table is from before [reads made way for writes](#reads-that-starved-the-writes). Only the reopening app has been run on one core since:

| | Capacity | Useful answers | p99, s | Normal after each, s | After a move; a stall, s |
|---|---|---|---|---|---|
| linearizable | 1,594 | 125, 151, 95% | 0.4, 0.3, 0.3 | 3, 2, 3 | 4; 0 |
| session | 2,134 | 110, **84**, 114% | 0.4, 0.2, 0.8 | 1, 3, **7** | **–**; **–** |

The first row's capacity is low, which flatters it. The second is at about the load at which requests had been lost.

## With two cores

`make bench-overload BENCHFLAGS='-cores 2'`, on 8-core virtual machines. The checker passed in all. Misses are in bold.

| | Capacity | Useful answers at 1.5, 2 and 4 times (90%) | p99 of admitted attempts, s (1) | Normal after each, s (5) | After a move; a stall; each failover, s (5) | Refused in each failover (0) | The clients' p99 lateness, ms |
|---|---|---|---|---|---|---|---|
| Quaystall, linearizable | 3,501 | 142, 135, 95% | 0.4, 0.4, 0.6 | 1, 1, 2 | 3; 1; **–, –** | **22,111; 51,344** | 5, 4, 85 |
| session | 4,018 | 105, 96, **61%** | 0.4, 0.4, 0.9 | 1, 3, **6** | 3; 0; 2, 3 | 0; 0 | 6, 10, 410 |
| Mapped, linearizable | 5,475 | 102, **86, 54%** | 0.6, 0.5, 0.5 | 3, **7**, 4 | 2; 1; 3, 5 | 0; 0 | 7, 19, 127 |
| session | 7,227 | **68, 50, 37%** | 0.6, 0.5, **1.2** | **–, –, –** | **–; –**; 2, 2 | 0; 0 | 17, 52, 599 |
| the same, on another machine | 8,330 | 101, **75, 75%** | 0.4, 0.3, 0.3 | 3, 5, 2 | 2; 1 | | 5, 35, 32 |
| Reopening, linearizable | 1,918 | 134, 153, 140% | 0.2, 0.3, 0.2 | 1, 5, 4 | **–; –; 8** | **4,080** | 1, 3, 8 |
| session | 1,763 | 135, 165, 176% | 0.2, 0.3, 0.3 | 1, 2, 3 | 3; **–; 6** | 0 | 1, 1, 5 |
| Slow, linearizable | 346 | 100, 97, **87%** | 0.5, 0.4, 0.6 | 3, 2, **7** | 2; 1; 4, 3 | 0; 0 | 0, 0, 0 |
| session | 364 | 94, **89, 89%** | 0.5, 0.5, 0.4 | 3, 2, 4 | 5; 1; 5, 5 | 0; 0 | 1, 1, 2 |

- **At four times the two quick apps' capacity, the clients were a limit too.** They had two cores to themselves, and also ran on the nodes' six. They were late, and in the runs that
  were traced they left a quarter to a half of their requests unsent. So those figures are not to be trusted in either direction, nor the mapped app's at `session` at twice the load. That needs a larger machine.
- **Three failovers of fourteen had refusals,** all at `linearizable`, and ten were normal within 5 s. So a second core helps, and does not end the miss. That was [traced later](#why-linearizable-fails-over-worse), and this table is from before the change that followed.
- Two runs from before reads made way for writes gave the mapped app 127, 94 and **62%** at `linearizable`, with **44,665** refusals in its failover, and **72, 55 and 44%** at `session`.
- In an overload, gateways often send all reads to one copy, while the reader beside the primary is idle. That is part of the mapped app's miss.
- Every move succeeded at its first attempt, the primary's node took at most 302 MiB, and no reader was started during an overload.

## Why `linearizable` fails over worse

`make bench-overload` with `-cores 2 -overload-excess=false -overload-capacity 4400 -overload-trace`, for Quaystall. That offers 3,520 requests/s, where three nodes had
taken 4,387 and two 4,610. The cluster and its clients had ten cores of a busy 32-core virtual machine, which other work did not always keep off. This is a bad failover, by half seconds:

| Seconds after the loss | Reads answered, of 1,400 offered | Their wait in a queue; for a commit, ms | Writes answered, of 350 | Attempts abandoned | The new primary's node and apps, % of a core |
|---|---|---|---|---|---|
| 0.5 | 268 | 0; 0 | 25 | 437 | 80 + 22 |
| 1.5 | 2,204 | 253; 241 | 153 | 873 | 109 + 69 |
| 3 | 1,268 | 57; 397 | 530 | 1,051 | 111 + 57 |
| 4 | 1,097 | 189; 535 | 140 | 1,581 | 108 + 54 |
| 6 | 983 | 234; 596 | 332 | 2,344 | 137 + 31 |
| 7 | 120, and 4,616 refused | 119; 13 | 489 | 740 | 125 + 41 |

- **Wrong guess: that gateways choose badly between the readers.** There is only one. The group had two full copies and a witness, and no new copy answered within the 15 s.
  So no read index is asked for, and splitting the reads by delay could not help. It was not built.
- **The reads wait for the election too.** They are four fifths of the requests, so the backlog is five times that of the writes alone. At `session` a copy may go on answering them.
- **The reader is restarted just then,** as at any change of primary. The old one answered a read in about 10 ms on the busy node. The new one took 80 to 800 ms, and answered some 100 a second.
  We take that for its cold mount, whose every miss waits for the node's process.
- **So the reads go to the primary's own container, and wait for cuts,** for 200 to 800 ms. Clients begin to leave at 300 ms, after the app has done their work. When the four seconds of grace end,
  all reads return to the reader, which is still slow, and the refusals begin.
- **Meanwhile a fifth to a third of a core stood idle,** which is as much as the load leaves spare. The node had two threads for Go code. One that waits for a core behind the app, or encodes a cut
  (22% of the process's time), keeps all the goroutines behind it waiting, those that serve the mounts included.

Each of these was switched on and off between failovers of one cluster. The figures are the mean wait in seconds over the 8 to 10 s after the loss, in bold if requests were refused.

| | Each failover |
|---|---|
| As it was | 0.13, 0.16, 0.21, 0.33, 0.35, 0.39, **2.3, 2.4, 2.8, 2.8** |
| The primary takes none of the reader's backlog | **2.7** |
| That, and reads wait up to a second for the reader, without and with the primary's weight | **4.2, 4.2** |
| Cuts at least every 20 ms, however slow the seals | 0.15, 0.23, 0.28, 0.55, **3.9** |
| That, and they wait less for running writes | 0.15, 0.21, **1.3, 2.6** |
| One goroutine encodes a cut | 0.39 |
| Up to four threads | 0.16, **0.76** |
| Up to six threads (kept) | 0.14, 0.15, 0.23, 0.30, 0.34, **1.4** |

The second row is in "member: try leaving a failover's reads to the new reader, for comparison", and the fourth in "pipeline: try cutting as often when seals are slow, for comparison". The next commit removes each.

**A node of two to five cores may now have six threads,** while `internal/threads` finds that goroutines wait. Only two cores were measured. The two builds were then run in turn, on four fresh clusters each, with two failovers on each:

| | Attempts refused | Normal after, s | Mean wait, s | Idle on the primary's node, % of a core |
|---|---|---|---|---|
| Two threads | **29,519; 23,620; 3,293;** and five times 0 | 3, 3, 3, 3, **7, 7, –, –** | 0.12 to 2.6 | 18 to 34 |
| Up to six | Eight times 0 | 3, 3, 3, 4, 4, 4, 5, **6** | 0.13 to 0.35 | 4 to 18 |

With the switched runs, **one failover in 14 had refusals, against 7 in 18.** The good failovers are no quicker. The cost elsewhere was measured by switching on one cluster, three times each way:

| Two threads, then up to six | Useful answers at twice the capacity, % | p99 of admitted attempts, ms | p90 wait at 30% of capacity, ms |
|---|---|---|---|
| Quaystall, session (taken as 4,400, which is low) | 164–186, then 191–197 | 241–514, then **639–687** | 43.8–44.5, then 43.4–43.5 |
| Mapped, linearizable (9,744) | 65–75, then 98–118 | 278–301, then 259–332 | 45.0–46.0, then 43.7–45.4 |
| Reopening, linearizable (2,619) | 163–176, then 155–173 | 215–337, then 281–315 | 43.8–45.2, then **45.9–47.0** |

- The clients could also run on the nodes' cores, and under cgroup v1 more threads have more weight. Some of the gain may have been taken from them.
- **The other two apps' failovers were not shown to be mended.** They were offered 80% of what *three* nodes take. The mapped app had refusals in all four, two each way. The reopening app had them in one of two before,
  and in neither of two after, and none of its four was normal within 5 s.
- What is left to try is a warm mount for the new reader, as a standby has for the new primary.

## The commit pipeline

The simulation used to run a copy of the primary's protocol. `primary/pipeline` is now a state machine that both use, with one lock around it in
production. That also removed a race by construction: a write's result and its leaving the gate are one step. It did not make the code shorter.
The package had 1,937 lines, and with `pipeline` and `admission` it has 2,460.
