# The read path: where a read's time goes

[readers.md](readers.md) left the median excess at 2.1 ms for session reads and 3.0 ms for linearizable ones, against a
target of 2. This page is how they came down, and what is still missed.

Unless it says otherwise, a figure is from `make bench-reads BENCHFLAGS='-state-mib 256 -length 8s'` (10 s in the first two
rows below): 6,000 requests/s spread over the six reference sites, with all nodes, clients and the network on one virtual
machine. "Quiet" is 32 cores with nothing else on them. "Shared" is 18 cores beside unrelated builds, where the same
binary gave medians from 1.6 to 7 ms within an hour, so only comparisons within a run mean much there.

## Results

Quiet; live readers; medians of three runs, with the worst in brackets. Every answer passed the checker.

| Commit | Session: median | straight after a write | Linearizable: median | p99 | Primary's node, linearizable |
|---|---|---|---|---|---|
| caee121, before | 2.07 (2.17) | 4.50 (4.56) | 3.13 (3.48) | 10.5 (12.4) | 3.6 cores |
| babbbdd | **1.65** (1.73) | 2.15 (2.27) | 2.50 (2.75) | 7.8 (9.4) | 3.5 |
| 7fb9b9e | not run | not run | **1.95** (2.04) | 5.7 (6.2) | 3.2 |

The rows include work on the write path from the same hours. The bare container's reads had a median excess of 0.61 ms
and a p99 of 2.0. Every session read was answered on its client's continent.

**The linearizable median meets its target with no room**, and missed it in one run of three. About 0.3 ms of the last step
is a truer test network, which does nothing for a real one.

**At 1 GiB it just misses.** With `-length 15s`, quiet, caee121 and ecfaa75 in turn: session medians of 2.17, 2.00 and 2.00 ms became 1.57,
1.50 and 1.46, and linearizable ones of 3.17, 3.00 and 3.07 became 2.05, 2.02 and 1.92. Each ran its own generator and test network.

| Linearizable, 7fb9b9e, the middle run | p50 | p90 | p99 |
|---|---|---|---|
| in the generator | 0.10 | 0.38 | 1.18 |
| between client and gateway | 0.39 | 0.77 | 1.72 |
| forwarding, beyond the round trip | 0.49 | 1.07 | 2.35 |
| waiting for the reader to move | 0 | 1.07 | 2.70 |
| in the app, with both wakings | 0.63 | 1.23 | 2.42 |

**Session reads' p99** on the worst continent is 6.0 ms, and 6.6 straight after a write, *if clients cannot teleport*. The load
also has clients that show a token from Tokyo in Paris sooner than a packet could have come. With them it is 47 to 87 ms,
and 99 after a write. The bytes that they ask for are still on the ocean, so no design helps. The benchmark prints both.

## Waking is the cost

A profile of the whole machine was flat: no function of ours had 3%. The kernel's TCP and Go's scheduler led it, and threads
waited to run for about as long as they ran (`/proc/*/task/*/schedstat`). So most changes remove a waking.

| Change | Evidence |
|---|---|
| Sockets make their system calls directly (`internal/socket`). An ordinary call wakes Go's monitor thread. | It took 0.04 to 0.08 cores in each process, and then 0.02 or less in those that only forward. |
| A call is written by its own goroutine, and messages leave gRPC for bare TLS. | Not measured alone. |
| Handlers reuse goroutines. | Growing their stacks took 0.08 cores at the primary. |
| The collector has 32 MiB of untouched cushion. | In a node that only forwards, 0.06 to 0.10 cores became 0.02 to 0.03. |
| The generator has its own HTTP client, and the goroutine that waited for a request makes it. | 2.4 cores became 1.7, on a busy host; its median lateness 0.22 ms became 0.10. |
| The development network runs on two to four threads. | 0.50 cores became 0.33. |

Three more were compared within one run, by switching them every half second (shared; linearizable; a temporary patch):

| | p50 | p99 | |
|---|---|---|---|
| 18 threads in each node | 3.15 | 13.2 | |
| 8 | 2.89 | 17.5 | **kept**, as a floor that rises with the load (`internal/threads`) |
| 4 | 2.92 | 52.5 | too few for the primary |
| 6, and 4 in the generator | 2.83 | 11.6 | |
| the same, and `sched_yield` after each write | 2.71 | 12.2 | left: we expect it to give away whole time slices on a full machine |
| the same without, and the network waits awake for the last 150 µs | 2.63 | 13.1 | **kept** where there are 16 cores |

Short scheduler slices (`sched_setattr`, 100 µs) for every process changed nothing: 8.3 against 8.6 ms, on a very busy host.

## Moving the reader

A linearizable read needs the newest commit, so the primary's reader moves some 300 times a second, and reads wait meanwhile.
On a busy host a move took 0.59 ms to fence and flush, 0.09 to change the view, 0.64 to store 81 pages and 0.24 to lift the fence.

- **The node takes the locks itself**, on descriptors that the flusher lends it, and **the flush runs beside the stores.** What
  it brings is not written but noted, and those pages are stored again. Storing a grown file's last page saves the `stat`.
  `go test -run - -bench Reads/live/fresh=100 ./internal/replica/reader`, alternately, twice each: a move 423 and 471 µs
  became 334 and 391, and the reads' p99 1.7 and 2.0 ms became 1.3 and 1.2.
- **Two live readers that take turns** (952ad1c, removed in 5f12090) spare reads the drain. But each then moves by two commits,
  and finds its own caches colder. Shared, alternately: medians of 1.92 and 1.62 ms with one, 2.08 and 1.89 with two; p99 9.0 and
  6.0 against 8.1 and 7.0. The guess had been a gain of 0.7 ms. Quaystall's reads are short, and a slower app was not tried.

## A read straight after its own write

Its client's answer and the news of the commit reach a far copy together. The news used to wait 1 ms for an append to carry
it, and the copy then had to decode the cut, which for a database's checkpoint takes several milliseconds. But the entry itself
arrives a round trip to the quorum earlier. So full copies are told at once, and decode entries into tentative versions ahead of
their commit (`follow.Foresee`), on a goroutine of their own. With the changes above, the p90 of those reads fell from 10.7 to 4.0 ms.

## Still missed

**While a reader starts.** In the first five seconds of a run, p99 is 80 to 120 ms for linearizable reads and 190 to 250 for
session reads. Until the container is up, the first go to the primary's own and wait for a commit, and the second wait or cross an
ocean. A live reader that must be replaced, as all must when the primary changes, now
[answers until its successor is ready](readers.md#through-a-change-of-primary). Next: start the reader when a copy is admitted.

**A cold cache.** `go test ./bench -run - -bench 'Peak$' -benchtime 1x -cold -third-copy=false -state-mib 6144 -peak-writes N`
empties the page cache and counts the first 30 s, with 4,800 session reads a second. The machine had 8 cores, and its disk no room for
8 GiB. One run each:

| Writes a second | Bare reads: p50, p99 | Ours: p50, p90, p99 | Our writes' p99 excess |
|---|---|---|---|
| 200 | 0.3, 0.8 | 0.8, 1.8, **62** | 324 ms in the first 3 s, then 19 to 37 |
| 600 | 0.3, 0.7 | 1.0, 2.9, **24** | 1.2 s for 9 s, and under 45 ms after 12 s |
| 1,200 | overloaded | overloaded | both shed load |

These include the reader's start, and we did not separate the two. The guess is that the bare app gains from its disk's 8 MiB of
readahead, while each of our misses fetches a page through FUSE and a loop device. No second design was tried for this. Next: fill a new
reader's cache as a new primary's is filled. Two more runs collapsed at 200 writes a second. In the one that we watched, the host took 37% of the cores.

**CPU.** The primary's node takes 3.2 cores where its containers take 2.2 (linearizable), and 2.5 against 1.1 (session). In a
profile of 2.8 cores, encoding and cutting took 0.8, serving forwarded requests 0.5, of which a third is the kernel's TCP, Go's
scheduler 0.45, and its own gateway 0.2. A node that only forwards takes 0.46 cores for 1,000 requests/s. Next: fewer system
calls by batching replies, and a Unix socket for apps that can listen on one.

**20,000 requests/s** (`make bench-rate`; quiet; one run). With a fifth writes the bare container took them all, with a p99 excess
of 14 ms, but its generator was 10 ms late, so that is void. Driftwell did not: 4,000 writes a second are beyond the primary,
the queue grew without end, and over a tenth of all requests went unanswered. That run's generator also had the fault described below.

With a twentieth writes (`-high-writes 0.05`; shared; one run) all 19,500 requests a second were served. But the nodes and apps took 13.6
of the 18 cores, beside the generator and the network. Reads' median excess was 11.5 ms and their p99 238, against the bare container's 0.5 and 13.6, and the generator was
36 ms late, so that is void too. The primary's node took 2.6 cores. A valid run needs more cores, or separate machines.

That rate found a fault in the new generator. Handing the pacing to a new goroutine at every request limited it to about 15,000 a second on a
busy machine. It now hands over only if the next request is not about to be due.
