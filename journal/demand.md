# One judge of demand

**Problem.** [On one-core nodes](speed-beside-0.4.0.md#overload-and-a-failover), waits were never normal within 8 s of an overload. [The window](window.md) had passed its model, and had not been timed on real processes.

## Why the overload never ended

A log of each window's state, twice a second beside `-overload-trace`, showed two causes.

1. **Each refusal was taken for proof that the overload went on,** for two more seconds. At 80% of capacity the primary's core is 95% busy, since larger batches make up the rest.
   Each second then has a stall of 100 ms or more. In an overload the queue holds 50 ms, so each stall had a few requests refused, and those kept the overload going.
2. **Writes were held to a delay that their commit alone exceeded.** A commit takes 30 ms on a calm core and 100 to 200 ms on a busy one, however few writes wait for it.
   The window counted the difference as a queue, and shrank to its floor of 70% of the best rate. So writes were refused for seconds after reads had recovered.

The model had neither stalls nor commits. `TestAnOverloadEndsThoughTheServiceKeepsStalling` now shows the first: with the old code, up to 319 requests are refused over 5 s after the overload.
`TestASlowCommitDoesNotKeepAnOverloadOfWritesGoing` shows the second.

## The design

`fair/demand` tells an overload from a backlog for both the gateway's window and the app's lanes. It replaces three detectors: the window's own, and the lanes' `trend` and `slowdown`.
An overload begins when requests have come faster than the best recent rate for half a second, and ends when they no longer do. Refusals prove nothing.

| Change | What it gains by itself, in the model |
|---|---|
| An overload ends with its demand. | No refusal 5 s after it, against up to 319. |
| CPU pressure counts only while answers fall behind. | A lag of a second on a crowded host has nobody refused. It was about half. |
| A surge turns the window on at a delay of 50 ms, not 150. A client beside a flood has room of its own. | No other client is refused in a flood's first seconds. |
| A lane counts a request when it leaves the app, not when it enters. | The first 32 no longer pass for throughput, so a slow lock's first overload has a p99 under 1 s with all 24 seeds. |
| The retry of a request that was left joins the backlog at once. | After a failover at 80%, waits are normal after 1 s, against 4. With a cold primary it is 3 to 5 s, against 7 to 8. **The p99 rises** from 3 s to 4.4, and from 5.3 to 8. |
| A slow app's backlog waits at the gateway too. | A failover of 50 requests/s passes within 5 s with 13 seeds of 24, against 11 with only half of the change. |

The three tests of a saturated node are back as they were in 0.4.0, with a refusal within one second, beside the newer ones.

## On real processes

A quiet machine of 32 cores ran five clusters at once, each on cores of its own, with one core for each node. It ran the commits before and after these in turn, three times each:
from "demand: tell an overload from a backlog in one place" to "window: hold a slow app's backlog at the gateway too". A dash is over 5 s, or over 8 s for a failover.

```sh
make bench-overload BENCHFLAGS="-bench 'Overload$/quaystall/linearizable' -length 8s -overload-multiples 2,4 -overload-move=false"
```

| | Quaystall, `linearizable`: before | After | `session`: before | After | The slow app: before | After |
|---|---|---|---|---|---|---|
| Useful at 2×, % | 92, 78, 84 | 95, 78, 75 | 82, 80, 78 | **70, 74, 70** | 81, 83, 82 | 86, 81, 82 |
| At 4× | 29, 36, 52 | 49, 42, 46 | 28, 37, 31 | 36, 46, 24 | 74, 88, 92 | **56, 50, 75** |
| The first refusal at 2×, s | 1.0, 1.1, 1.0 | 0.5, 0.6, 0.3 | 1.0, 1.1, 1.1 | 0.4, 0.7, 0.5 | 0.7, 0.8, 0.9 | 0.6, 0.5, 0.5 |
| Normal after 2×, s | 3, 3, 3 | 2, 3, 4 | 3, 3, 3 | –, 4, 4 | 4, 3, – | **–, –, –** |
| After 4× | 5, 5, 4 | **4, –, –** | –, 4, 5 | **–, –, –** | –, –, 5 | –, –, – |
| After a failover at 80% | –, –, – | –, –, – | 7, –, 8 | 5, 5, – | | |
| With a third withheld at 50% | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | | |

**Refusals began twice as soon, but recovery was worse,** though every model passed. The old code also recovered far better here than in [the runs that prompted this](speed-beside-0.4.0.md), where its capacity, and so its load, was 30% higher.
Traces on a crowded machine then showed these causes, which the next commit addresses.

- **Reads and writes that share an app took each other's queue for the app's own time.** Writes were too few to turn their window on, so reads lost their share. The reads' window then concluded that the app had become slower, and grew.
  The time in the app went from 45 ms to 900. Now one kind's refusals make the other's window strict, and nothing is learned while a rise in demand explains the delay. `TestReadsAndWritesThatShareAnAppKeepItsQueueShort` shows it. That holds [for 15 s at most](bugs/a-slower-app-was-held-back-for-good.md).
- **Excusing 250 ms of a commit let writes take twice their share,** and a write costs several reads. It is now 120 ms.
- **A lane made room for the offered rate,** retries included.
- By reasoning, the last of an overload's retries could form a backlog, whose clients then left it. For 20 s after an overload, such a backlog is refused.

The slow app is not short of CPU, so the crowded machine could time it. These are single runs, with the capacity taken as 360 requests/s.

| The slow app | Useful at 2×; 4×, % | p99 of attempts not refused, ms | Normal after each, s | After a failover, s |
|---|---|---|---|---|
| Before those changes, `linearizable` | 85; 61 | 1,138; 1,224 | –; – | |
| With the first and the third | 90; 92 | 1,108; 328 | 2; 5 | |
| With all | 90; 85 | 743; 394 | 3; 3 | 1, with no refusal |
| With all, `session` | 92; 89 | 542; 360 | 2; 4 | 1, with no refusal |

The mapped app could not be timed there: it fell behind at 80% of the capacity that it had just shown.

## Timed again

The quiet machine then ran four clusters of Quaystall, on eight cores each, with the command above. Overloads and failovers had clusters of their own.
Before is "bench: choose the overload's multiples and phases, and report the first refusal". After is "reconcile: let no download block a flight, or hold up shedding", which has other work too.
Each build measured its own capacity, so the later one got more load. A dash is over 5 s, or over 10 s for a failover.

| | `linearizable`: before | After | `session`: before | After |
|---|---|---|---|---|
| Capacity, requests/s | 2,654, 3,052, 2,599 | 3,035, 3,335, 2,797 | 2,733, 3,286, 2,976 | 2,988, 3,680, 3,273 |
| Useful at 2×, % | 88, 85, 90 | 86, 69, 99 | 117, 72, 80 | 93, 73, 84 |
| At 4× | 48, 39, 41 | 45, 47, 52 | 32, 33, 29 | 38, 45, 42 |
| The first refusal at 2×, s | 1.5, 1.0, 1.1 | 0.6, 0.5, 0.5 | 1.5, 1.6, 1.5 | 0.7, 0.4, 0.5 |
| Normal after 2×, s | 2, 3, 2 | 3, 3, 2 | 2, 4, 5 | 3, 5, 4 |
| After 4× | 4, 5, 4 | 4, 3, 5 | 4, 5, 4 | 5, 5, – |
| After a failover at 80% | 10, –, – | –, 8, – | –, 7, 7 | –, 6, – |
| Its refusals, in thousands | 8, 25, 24 | 28, 0, 30 | 12, 0, 0 | 4, 0.4, 24 |

**Recovery is about as it was before,** and more work is useful at 4×. **The failover is no better.** It has two outcomes in both builds: the backlog is served, or it grows until it is refused.

A second comparison gave both builds one load: `-overload-capacity 3000 -overload-multiples 2,4,4`, and `-overload-capacity 2100 -overload-failovers 3`. Its later build was "window: let no single leaver prevent a trial".
The host was busy by then, and more so in that build's runs. In most runs the clusters fell behind even at 80%, which also loosens what counts as normal. Each row has both levels.

| Build | CPU withheld by the host, s | Useful at 2×, % | At 4× | Overloads over within 5 s, of 6 | Failovers, of 6 |
|---|---|---|---|---|---|
| Before | 1 | 85, 85 | 62–81 | 6 | 2 |
| Before | 65 | 71, 66 | 24–47 | 2 | 3 |
| Before | 73 | 97, 93 | 50–73 | 4 | 2 |
| After | 69 | 58, 57 | 35–83 | 4 | 4 |
| After | 154 | 61, 69 | 25–33 | 0 | 0 |
| After | 268 | 58, 58 | 24–34 | 0 | 0 |

**This settles nothing, and does not clear the new code:** it was the worse in most figures, and had no calm run. At 65 to 73 s the two recover about equally often, but the new one keeps less at 2×.
The host may be the cause, or that build's laxer bar on trials, which has since been tightened and not timed again.

With `-seeds 12`, five of the window's model tests [then missed](#the-misses-traced) on one to three runs each. Two failovers to a cold primary end in 2,000 refusals, as the real ones do (`TestNoFailoverToAColdPrimaryEndsInRefusals`).
The others miss narrowly: a failover of 6 s, 86% useful, up to 6 late refusals, and up to 9 of 84,000 refusals that were not the flood's.

Two more cases ran in the model with both builds. On a host that withholds up to 45%, they keep the same useful work.
**A service that wakes into three times its capacity, with impatient clients, does badly in both.** If it is short of CPU, nothing is useful after 8 s. Otherwise 41 to 85% is, against 51 to 94% before.
The model lacks the gateway's watch on its own CPU, and real nodes were not tried.

## Clients that retry at once

`BenchmarkMarkets` on four saturated nodes has 512 clients, which each wait for an answer and retry a refusal after 100 ms. In single runs on a crowded machine it had 26,000 refusals, where the old code had none.
The start of its load is a true rise in demand, which is now noticed. The retries then kept the offered rate at four times the best for good, though all clients together were two seconds of work.
An overload whose clients do not leave is now put on trial after two seconds (`window/trial.go`, `TestClientsThatRetryAtOnceDoNotKeepAnOverloadGoing`). Its first seconds are still refused. A trial that ended once the queue held a second of work left 746 writes a second and 23,053 retries. One that runs its time gave 1,396 and none, in one run.
At first [one client that left prevented any trial](bugs/one-leaver-kept-an-overload-going.md).

## What a refusal costs

A profile of a node that was only a gateway, at 2.5 times the capacity on a crowded machine, in % of its core:

| Sending | Receiving, twice | Parsing | The gateway's own steps | New connections, with their stacks and the collector |
|---|---|---|---|---|
| 4.4 | 3.1 | 2.2 | 2.3 | about 30 |

On the quiet machine, the useful work that was lost comes to 60 to 75 µs for each refusal, where a request takes 340 µs of the primary's core. In the traces the app has 25 to 35% of that core at capacity, and 15 to 30% in an overload.

**The roofline.** At four times a capacity C, these clients made 7.5 C attempts a second that were refused, or 2.5 C at each node. To keep 90%, a refusal may cost 1/25 of a request: 14 µs.
The two system calls alone are three fifths of today's cost, or about 40 µs. So **about 70% is the most that a node of one core can keep while it answers each attempt,** and 85% at twice the capacity.
Nothing was built for the 25 points that the rest might gain. Not to read a connection is cheaper only until its client leaves, and that costs several refusals.

## Why a failover at 80% still does not pass

A node that is only a gateway went from 30% of its core to 80% when 1,300 attempts a second were left there. So **an attempt that is left costs a gateway about as much as one that is served:** a new connection, a goroutine and its stack, and their end.
The model had a quarter, at a third of the gateways. An outage of a second leaves a backlog whose retries take more than the spare fifth of the core, and it grows until it is refused.

To refuse such a backlog after one second, and not four, is in "demand: try refusing a backlog that its own retries feed, for comparison". In one failover on a crowded machine, a looser form of it cut the attempts that were left from 2,500 a second to 200.
But the refusals then took a tenth of the core, and waits were no better. It would also refuse the backlog of any app that is cold for a second, however large its machine. It is not kept.
**What is needed is a cheaper connection, or another machine to take them.**

## The misses, traced

With `-seeds 24`, six of the window's model tests missed, and the lane's with 3 seeds of 20.

| The miss | At fault | Now |
|---|---|---|
| A failover to a cold primary ends in refusals | The product | [Fixed in the model](bugs/a-shrinking-backlog-was-refused.md) |
| A lock's p99 is over a second | The product | [Fixed](bugs/a-lanes-limit-missed-both-ways.md) |
| A wake into 3× does nothing useful | The product | [It recovers, but only after up to 12 s](bugs/a-wake-into-an-overload-collapsed.md). |
| Requests stay in flight | The model, which left its processor stalled by up to 89% as it waited for them | It ends the stall. |
| An app of 50 requests/s keeps 78 to 86% at 1.5×, with 4 seeds | The product. Answers that are wasted lower the window's rate, so it takes the queue inside the app for a slower app. | Open. To count the wasted ones cured three seeds, and starved an app that had truly become slower with all 24. |
| It keeps about 45% after a wake into 3× | The product. The window keeps the excess from the lane, which so sees only a slowdown, and lets a second of work into the app. | Open |
| 1 to 9 of a flood's refusals are others', in 4 runs of 240. 1 or 6 come late after an overload, in 2. A failover takes 6 s, in 1 of 192. | Not traced, so taken for the product's | Open |

**0.4.0's two tests.** It spread every `Retry-After`. A write's is now one second by design, and `TestRefusedReadsAreToldToRetryOverAsManySecondsAsTheExcessIsLarge` has the old demand for reads.
It also had a visitor refused beside 200 clients that left their polls, and not beside one or five. Polls now get nobody refused, so that test's deserters now overload the app, in the model, which has a lane.
Beside one of them the visitor is refused nothing. **Beside five, about half of its 20 files are refused once,** since its burst is then the longest queue. A gateway alone, with ten requests in flight and few answers, takes such deserters for polls.

**A wake on real nodes.** `-bench WakingCrowd -length 8s -overload-capacity 1200`, with the old program and one that had [both changes that were not kept](bugs/a-wake-into-an-overload-collapsed.md), in turn. The change that was kept was not timed so. All had five cores of a machine at a load average of about 200, so the true capacity varied.

| Three runs | Old | With both |
|---|---|---|
| Useful from 2 to 6 s, % | 99, 80, 124 | 79, 116, 103 |
| Attempts that were left meanwhile, a second | 1,067, 626, 359 | 224, 149, 189 |
| Useful from 8 s, % | 111, 111, 105 | 101, 122, 89 |

Fewer are left, and the noise hides any other difference. One earlier run of the old program kept 48 and 59%.

**A refusal, profiled again.** `perf record` on three nodes at 4×, for 5 s with about 30,000 refusals. The clients were starved, so that run's rates say nothing.

| For each refusal, µs | Sending | Receiving | Parsing | The gateway's own steps, with the request's record |
|---|---|---|---|---|
| As measured | 43 | 25 | 5 | 15 |
| Without other nodes' programs in the kernel | 26 | 10 | 5 | 15 |

Receiving and parsing are estimated from paths that other requests share. A refusal already skips net/http, has a ready body, logs nothing and keeps its connection.
With no steps of the gateway's own it would cost 41 µs, where 90% allows 14. So [the roofline](#what-a-refusal-costs) stands, and nothing was changed.
Each node attaches its own programs to the tracepoints of sockets, and every node on the machine pays for all of them. With 69 nodes that was 17% of their CPU. **So a machine with many nodes overstates what a refusal or a connection costs.**

## Wrong guesses, and what is left

- **That the window could always be on,** as TCP's is. A burst to a distant primary would pay several round trips, and a crowd of long polls would be held up. It was not built.
- **That a lane's limit had to be kept through sleep and moves.** The limit that hurt was one that had grown too high. It was not built.
- **That those beside a flood should never be refused.** With one address sending most requests and the others 1.5 times the capacity, nothing was useful. Their room is now bounded, and 73% is (`TestThoseBesideAFloodCannotOverloadAServiceEither`).
- **The code is not shorter.** Three detectors of 300 lines became one of 240, and the other changes added more than that saved. The window's size and the lane's limit are still two controllers.
- Four cores cannot hold three nodes and clients at four times their capacity: the clients were 1.8 s late.
- Nodes of two cores, and the reopening app, were not timed.
