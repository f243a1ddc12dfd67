# The baseline

Commit **610bb50** is the first that runs the whole main job. The bare leg is from the next commit to the benchmark,
3c62ec1, which changes nothing in Driftwell (see below). Each figure is from one run, not a median of three.

**The baseline never ran at full size on a quiet machine;** [later commits did](main-job.md), on separate ones. The nearest is the first below. In it no promise was
broken, both means were narrowly within their targets, and the p99 score missed its target four to five times over. Its
generator was late, so none of its waits count.

## A whole day, at reduced size

30 minutes, 1 GiB and 40% of the load (2,400 requests/s at peak). Each leg had an otherwise idle 8-core virtual machine
(AMD EPYC) for its 12 nodes, relay and clients. `make bench BENCHFLAGS='-state-mib 1024 -load 0.4'`

| | bare | linearizable | session | Target |
|---|---|---|---|---|
| Requests (unanswered or in doubt) | 3,300,875 (0) | 3,293,937 (12) | 3,299,612 (12) | |
| Broken promises | 0 | 0 | 0 | 0: met |
| **Score: worst p99 excess** | 1.3 ms | **54.7 ms** | **41.6 ms** | 11.3 ms: **missed** |
| p99 excess of writes: Asia, Europe, America | 0, 0, 0 | 47.3, 45.6, 54.7 | 33.7, 28.5, 41.6 | |
| p99 excess of reads | 1.2, 1.1, 1.3 | 16.0, 16.0, 21.3 | 12.1, 12.9, 16.9 | |
| Mean wait | 88.5 ms | 47.6 ms, 0.538× | 15.6 ms, 0.177× | 0.55×, 0.18×: within, but void |
| Failover: power loss, cut-off | restarts in 22 ms | 1.53 s, 1.54 s | 1.42 s, 1.19 s | 2.02 s: met |
| Longest stop for a move; attempts failed | | 243 ms; 0 | 300 ms; 0 | 500 ms; 0: met |
| Moves; copies begun; most copies at once | | 3; 6; 5 | 3; 6; 5 | 5 at once: met |
| Generator's p99 lateness | 0.28 ms | 3.96 ms | 2.42 ms | 2 ms: **missed** |

The generator was too late, so by the job's own rule these waits do not count. Lateness only adds to a wait. But a copy
of 1 GiB took 12 s, and one of 8 GiB takes eight times as long, which in the simulator already uses much of the margin
at session level (0.151× on network time alone).

![The day](baseline.svg)

The excess is not in the moves and faults but between them: 10 to 50 ms all day, rising with the load.

## A whole day at full size, on an overloaded machine

30 minutes, 8 GiB and the full load, on 32 cores shared with builds, tests and, in part, the other legs. The load average
was over 100 until the last 17 minutes of the linearizable leg. The nodes' disks were in memory. These runs show that the
job runs whole and keeps its promises under overload. They say nothing of speed.

| | bare | linearizable | session |
|---|---|---|---|
| Requests (unanswered or never sent) | 8,066,380 (1,529,509) | 8,035,106 (1,231,140) | 7,891,363 (2,231,305) |
| Broken promises | 0 | 0 | 0 |
| Generator's p99 lateness | 1,962 ms | 64 ms | 624 ms |
| Score | infinite | infinite | infinite |
| Mean wait | 7,262 ms | 5,649 ms | 9,924 ms |
| Failover: power loss, cut-off | restarts in 42 ms | 13.2 s, 2.6 s | 8.6 s, 14.5 s |
| Longest stop for a move; attempts failed around moves | | 272 ms; 0 | 286 ms; 133,679 |
| Handovers tried; copies begun; most at once | | 3; 5; 5 | 4; 4; 5 |

Starved of CPU, a copy took up to 11 minutes, because its pacer took scheduling delays for a queue. With CPU to spare one
took 72 to 75 s. In the linearizable leg's last six minutes, when the machine had quietened, it ran at up to the full peak
load with a typical 5-second p99 excess of 23 to 33 ms.

## The short form, three legs at once

`make bench-short` at 3c62ec1, with all three legs run at the same time on one otherwise idle 32-core machine to save
time. That was a mistake: the machine saturated, and even the bare leg collapsed. No promise was broken.

| | bare | linearizable | session |
|---|---|---|---|
| Generator's p99 lateness | 950 ms | 443 ms | 152 ms |
| Mean wait; unanswered of about 815,000 | 3,736 ms; 64,638 | 1,334 ms; 8,821 | 603 ms; 2,443 |
| Score | infinite | infinite | infinite |
| Failover: power loss, cut-off | | 1.7 s, 2.3 s | 1.6 s, 1.7 s |
| Longest stop for a move; attempts failed | | 526 ms; 5,165 | 331 ms; 0 |

Against such a bare leg the table called the waits "met". It now calls them void whenever a generator was late.
Alone on 8 cores, the short linearizable leg at full load also saturated (mean 169 ms, lateness 36 ms), while the bare
leg did not (89.4 ms, 0.3 ms).

## How the job is run

- The service is deployed at Tokyo, where the day begins, with two copies and no warm-up.
- The primary's node loses power at 10 minutes, and whichever node is then primary is cut off at 20.
- The bare container is the image's program run as a plain process with its syncs off, behind the same relay. At first
  its clients paid a handshake across the ocean for each new connection, which raised its p99 excess in a short day to
  175 ms, and so would have hidden every miss. They now pay none.
- A request that gets no answer counts as infinite in a p99, and as 30 s in a mean.
- 5% of requests come from a client that was at a random site an instant before. At session level some of those wait
  for a commit that is still crossing an ocean. The load's other teleporting clients, which repeat a read at once at
  any site, are turned off.
- Bytes to each backup have their own benchmark. The large service and the fleet of real nodes are not measured here.
