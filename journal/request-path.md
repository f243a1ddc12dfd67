# The CPU of a small request

**Problem.** HTTP and scheduling were 388 of the 680 µs that the primary's node spends on a request, against a roofline of 78 to 136. The aim was half.
[The shortcut past net/http's server](shortcut.md) came first, and this page has the smaller cuts that followed. **The aim is missed.**
The shortcut saves about a sixth of a gateway's CPU. None of the smaller cuts can be told from noise by itself, and together they save a few percent at most.

## Each change by itself

`make bench-hop` gives each program two nodes, and sends all of them 1,000 reads a second at the same time. Here twelve ran on an otherwise idle 32-core AMD EPYC
virtual machine, for three rounds of 4 s. Every node's eBPF programs run for every process, so 24 nodes on one machine make all the figures too high.

| µs a read | At the gateway | At the primary behind it | With no hop |
|---|---|---|---|
| All the changes | 347-354 | 332-342 | 510-522 |
| The same program again, which shows the noise | 361-367 | 341-354 | 531-534 |
| Without the shortcut | **430-441** | 337-344 | **584-590** |
| Without goroutines that are reused (`notify.Pool`) | 353-360 | 332-346 | 537-547 |
| Without the savings of allocations in tokens, cookies, headers and the service's lookup | 360-364 | 344-350 | 523-527 |
| With three changes of deadlines for each request on the shortcut | 351-370 | 337-343 | 520-534 |
| With a `poll` for room before each call to a peer | 352-365 | 330-349 | 518-523 |

The program without the shortcut parsed each request twice, which overstates the gain by about 3 points. A separate prototype of it, against net/http alone, took a gateway from 359-376 µs to 303-331.

A connection now also returns to the shortcut after a request that needs the server. This benchmark sends no such request, so that gain was not measured.

## The smaller cuts together

`make bench-cost BENCHFLAGS='-state-mib 64 -home-cores 8 -apart=false -length 8s'` at `linearizable`, on the same machine, in turn. Both programs have the shortcut.

| At 5,800 requests a second | Before | After |
|---|---|---|
| Cores of a gateway's node | 0.65, 0.65, 0.67 | 0.68, 0.62, 0.60 |
| of the primary's | 2.95, 2.90, 2.94 | 2.88, 2.91, 2.80 |
| of a backup's | 1.79, 1.77, 1.74 | 1.73, 1.70, 1.68 |
| Writes' median excess, ms | 12.1, 12.0, 12.1 | 15.2, 11.7, 11.3 |
| their p99 | 30.8, 28.6, 30.2 | 35.6, 28.3, 26.5 |

## What remains

This is `perf` of a gateway under `bench-hop`, with the prototype of the shortcut and before the smaller cuts. The machine was crowded, and ran dozens of other nodes. The rows overlap a little.

| Share | |
|---|---|
| 23% | The kernel's sending and receiving. Half of that was the nodes' eBPF programs on sockets' tracepoints, which a machine with one node runs once. |
| 15% | Go's scheduler, with its waits and wake-ups. |
| 10% | Go's monitor thread. |
| 6% | Making the response's head, with its token and cookie. Both signatures together are 1.6. |
| 5% | Allocating. |
| 5% | Tracepoints on system calls. |
| 3% | Parsing the request. |
| 2% each | Copying its header, and decoding the reply. |

System calls are half of all the time. **Wrong guess: that many small cuts in our own code would add up to half.** The gateway's handler, without its call to the peer, is under 30%.

## What was tried and not kept

These were temporary patches or settings, in the same run as the first table.

| µs a read | At the gateway | At the primary | With no hop | |
|---|---|---|---|---|
| **One thread** (`GOMAXPROCS=1`) | **273-282** | **277-281** | **389-401** | See below. |
| A build guided by profiles of a gateway and a primary | 356-358 | 336-339 | 525-526 | No gain. |
| Huge pages for the heap | 341-351 | 336-341 | 516-522 | No gain. Nor was there one for the program's text, in a run on the crowded machine. |
| 0.3 ms of timer slack for the monitor thread | 356-358 | 326 | 513-516 | Perhaps 3% of the primary. Threads that it starts would pass that slack on to containers. |
| No probe for a host's stalls, which wakes that thread | 341-355 | 324-337 | 514-521 | No clear gain. |

**One thread saves a fifth to a quarter, which is more than all that was kept.** With an idle processor, Go wakes a second thread whenever a goroutine becomes ready, and that thread finds nothing to do.
It is still not the default, for [the earlier reasons](cost.md#what-was-tried): writes waited longer, and one slow system call would hold up the node's heartbeats.

So the next step is a change of design, which was not built: one event loop that carries a plain request from the client's socket to the peer's or the app's, and back, and makes no goroutine ready.
Routing, retries and the reader's gate would have to become state machines for it.

## Hand-offs, system calls and packets

**Wrong guess: that since one thread saves a fifth, fewer hand-offs between goroutines would save much of that.**

`BenchmarkStarved` at `linearizable`, with `-starved-nodes 1 -home-cores 4 -cores 2` and no noise, sent 3,000 requests/s, on six cores of a busy machine. Trials took
turns for 2 s each, six times, in one cluster. These are medians, with ranges. The first two trials give up hedges and promptness, and so are only bounds.

| | The primary's node, cores | Its context switches a second | A gateway's node | Its switches |
|---|---|---|---|---|
| As it is | 1.33 (1.30–1.46) | 14,500 | 0.52 (0.51–0.56) | 7,200 |
| Each attempt runs on its request's goroutine, which saves two hand-offs | 1.31 (1.29–1.35) | 12,900 | 0.51 (0.48–0.52) | 6,200 |
| Questions to voters, and for a read index, are 2 ms apart | 1.32 (1.26–1.40) | 12,800 | 0.51 (0.50–0.53) | 6,600 |
| A sender yields first, so that more frames share a packet | 1.38 (1.32–1.49) | 14,600 | 0.52 (0.51–0.56) | 7,500 |
| 1 ms of timer slack for Go's monitor thread | 1.26 (1.23–1.30) | 9,200 | 0.50 (0.49–0.52) | 6,200 |
| As many threads as cores | 1.41 (1.37–1.43) | 15,500 | 0.54 (0.48–0.56) | 7,400 |
| **Half as many** | **1.16** (1.07–1.20) | 10,200 | **0.43** (0.42–0.45) | 3,400 |

None was kept. They are in "gateway: try fewer hand-offs, packets and threads, for comparison", but for the slack, which was set from outside. Fewer threads
[cost the tail](cost.md#what-was-tried), and containers would inherit the slack.

In a like run the primary's node made about 12 system calls for each request: 2.0 receives, of which half found nothing, 1.3 sends, 1.6 readings of a clock, 0.5 polls,
2.5 sleeps and wake-ups of the runtime, and 2.7 for files and mounts. The sends took 11% of the node, and the receives 4%. So no saving among these can give a half.

## Against 0.2.0

`BenchmarkPeak` with `-bare=false -length 15s -state-mib 256`, in turn on a quiet machine of 32 cores. The newer cluster also
archives. In two runs of each, the generator was 2.3 to 3.4 ms late. **Only the primary's CPU has moved, by 6%.**

| | eb61d048 | c62939ec |
|---|---|---|
| A write's excess, p50, ms | 13.1, 11.8, 12.1 | 11.4, 12.7, 11.3 |
| its p99 | 32.0, 28.6, 29.3 | 30.3, 33.0, 29.5 |
| A read's p99 | 6.0, 5.3, 5.2 | 5.7, 6.0, 5.4 |
| The primary's node, µs a request | 624, 604, 599 | 566, 585, 564 |
| A backup's | 117, 113, 113 | 112, 114, 111 |

The separate prototype of the shortcut is kept in the history, at 8099518b.
