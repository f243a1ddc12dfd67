# Earlier figures of the main job

The whole days here are of commits before eb61d048, when linearizable reads still rested on leases. [docs/performance.md](../docs/performance.md) has the present figures, and defines the terms.

## The whole day, on separate machines

At 323e01e, one run each, with impatient clients, on twelve 8-core virtual machines and one more for the clients. Their traffic went through tunnels, which add 1 to
2 ms, and their hosts were shared. The figures in brackets are e2e87f2's, whose clients were patient.

| | Bare, at its best site | `linearizable` | `session` | Target |
|---|---|---|---|---|
| Broken promises, in 8.2 million requests | | 0 | 0 | 0: met |
| Unanswered or in doubt | 0 | 19 (40) | 12 (445) | |
| **Score** | 8.2 ms (5.1) | **122 ms** (3,496) | **218 ms** (4,496) | 15 to 18 ms: **missed** |
| p99 excess of writes: Asia, Europe, America | 0, 0, 0 | 105, 122, 106 | 110, 93, 103 | |
| p99 excess of reads | 7, 8, 7 | 25, 37, 27 | 23, 218, 88 | |
| The score without the day's first tenth | | 122 ms | 103 ms | |
| Mean wait | 90.1 ms (89.0) | 55.3 ms, **0.62×** (0.75×) | 23.5 ms, **0.26×** (0.43×) | 0.55×, 0.18×: **missed** |
| Writes resume: power loss, cut-off | restarts in 57 ms | 1.27 s, 0.90 s | 0.99 s, 0.97 s | 2.05 s: met |
| Longest stop for a move | | 241 ms (968) | **516 ms** (551) | 500 ms: one missed |
| Attempts failed by moves; most copies at once | | 0; 5 | 0; 5 | 0; 5: met |
| Generator's p99 lateness | **2.9 ms** (1.1) | 1.7 ms | 1.0 ms | 2 ms |

The bare container, with its syncs off, shared one such machine with its clients. Its generator was late, which by the job's rule voids that run, so the ratios use
the earlier 89.0 ms. An attempt that an impatient client abandoned, and retried with success, does not count as failed. [A generated day](main-job.md#a-generated-day) of 15 minutes scored 169 ms at `session`, and **4,072 ms** at `linearizable`, where a slow machine was overloaded.

The clients do not look like browsers, whose session reads [are linearizable](../docs/consistency.md#tokens) unless they send the header.

The plot is of the earlier day, at e2e87f2, with its long backlogs after each fault.

![The day at both levels, and bare, at e2e87f2](earlier-figures.svg)

On one machine, `make bench` runs all three. For separate ones, [set up a cluster](../docs/operating.md) with the sites and round trips of `bench/reference.go`:

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -timeout 2h -bench MainJob/session \
    -cluster cluster/config.yaml -gateways tokyo=http://10.0.1.5:8080,tokyo=http://10.0.1.6:8080,seoul=...
```

It says when to strike which node, and dates each fault by the old primary's last answer. Run `MainJob/bare`, and then `MainJob/score`.

## Against earlier versions

The baseline (610bb50), ee1446f and a69b84e in turn on a 32-core machine, three times each, at `session`. All had a69b84e's generator, with impatient clients. The load is the full one,
but two faults fill much of so short a day, so it compares commits and cannot meet the targets. No promise was broken. Times are in ms.

```sh
DRIFTWELL_BINARY=/path/to/driftwell go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench MainJob/session -length 70s -state-mib 256 -settled
```

| | Baseline | ee1446f | a69b84e |
|---|---|---|---|
| Score | 916, 1,139, 1,071 | 460, 736, 467 | 532, 430, 385 |
| Mean wait | 70, 74, 75 | 41, 51, 39 | **49, 45, 50** |
| of which network time | 23, 24, 24 | 23, 23, 23 | 25, 23, 31 |
| of which excess around moves | 6, 8, 6 | 1, 3, 1 | 4, 3, 3 |
| Slower of the two failovers | 1,311, 1,336, 1,459 | 1,529, 1,388, 1,449 | 1,068, 991, 925 |
| Writes with no key whose connection a fault broke | 3, 1, 4 | 5, 5, 2 | 4, 1, 1 |
| Other requests with no answer | 0 | 0 | 0 |
| CPU seconds, with the generator's | 987, 979, 960 | 863, 836, 840 | **910, 907, 885** |
| Generator's p99 lateness | 2.1, 2.3, 2.7 | 1.7, 4.2, 1.6 | 3.0, 2.1, 1.9 |

**The median mean is 18% worse than ee1446f's, and the run takes 8% more CPU.** The planner now makes three or four moves and a copy where it made one or two moves. It reaches America before the
second fault, which then takes that continent's only copy ([the trace](main-job.md#a-short-day-that-seemed-slower)). Six of the nine runs had a generator over 2 ms late,
which by the job's rule voids their waits. ee1446f's second run also waited much longer for the machine's host than any other.

At `linearizable` there are only earlier comparisons, of two versions each.

| | Score | Mean wait | Slower of the two failovers |
|---|---|---|---|
| ee1446f, on the same day | 661, 640, 682 | 134, 124, 130 | 1,374, 1,539, 1,383 |
| 323e01e, in turn with it | 459, 410, 402 | 123, 112, 116 | 1,249, 1,168, 1,023 |
| The baseline, on a 2-minute day with its own generator | 1,191, 832, 967 | 141, 126, 131 | 1,723, 1,730, 1,932 |
| e2e87f2, in turn with it | 378, 375, 408 | 101, 97, 102 | 1,413, 1,489, 1,384 |

The generator was late in all of these but e2e87f2's.

## Single benchmarks before 0.3.0

Medians of three runs, with their ranges, on an otherwise idle machine of 32 cores, with 256 MiB of state.
Each command follows `go test -tags seccomp ./bench -run '^$' -benchtime 1x -state-mib 256`.

| | Measured | Target | Commit | Command |
|---|---|---|---|---|
| A write's median excess at 6,000 requests/s | 11.4 ms (11.3–12.7) | 4 ms | c62939ec | `-bench 'Peak$' -bare=false -length 15s` |
| Its p99, with the generator over 2 ms late in two runs | 30.3 ms (29.5–33.0) | 13 ms | c62939ec | the same |
| A read's p99 excess in that run | 5.7 ms (5.4–6.0) | | c62939ec | the same |
| Driftwell's CPU, against the app's | 1.54–1.58× | 1× | c62939ec | the same |
| Highest rate of writes | 3,601/s (3,368–3,642) | | 6da94be | `-bench 'Capacity$' -bare=false -length 20s` |
| A linearizable read's median wait at 6,000 requests/s, beyond the longer of the trips to the primary and to the nearest other voter | 1.9 ms (1.8–2.4) | 2 ms | 649532d4 | `-bench 'Reads$/live-linearizable' -length 8s -state-mib 64` |
| Its p99 | 6.1 ms (5.8–9.4) | 8 ms | 649532d4 | the same |
| Its median excess at the primary's own site, where the trip to that voter is 30 ms | 31.3 ms (31.2–31.6) | 2 ms | 649532d4 | the same |
| A `session` read's median excess there, with no readers and 12 writes a second | 3.3 ms (3.1–3.5) | | 678c634c | `-bench 'Reads$/none-session' -length 8s -state-mib 64 -reads-rate 600 -reads-writes 0.02` |
| Writes pause for a move across an ocean: from Asia | 140 ms (95–164) | 500 ms | 33547e0b | `-bench 'Move$' -length 10s -move-level linearizable` |
| The same, from Europe | 434 ms (388–457) | 500 ms | 33547e0b | the same |
| Writes resume after the primary loses power | 1.07 s (1.05–1.16) | 2 s | 33547e0b | the same |
| The backlog is gone | 2.8 s (2.3–3.2) | | 33547e0b | the same |

An app that sleeps for 20 s before it reads its files [starts early](../docs/reference/placement.md#slow-apps-start-early). Its writes stopped for 76 ms at a move and 433 ms at a failover
(`make bench-slow-start`, sites 10 to 20 ms apart, one run on five shared cores of an AMD EPYC).

These are from 5eba9b2 or before, and mostly from single runs.

| | Measured | Target | Command |
|---|---|---|---|
| [Driftwell's CPU](cost.md) at 8 GiB, against the app's | 1.9× | 1× | `make bench-cost` |
| [Writes of an app that reopens SQLite for each transaction](round-trips.md), against the bare app's | 0.30× | 0.6× | `make bench-files` |
| Time to read 20,000 warm small files, against a plain directory | 4.5× | 3× | the same |
| [Highest write rate](write-path.md), against the bare app with fsync | 2.1–2.4× on 18 cores; 1.0–1.4× on 8 | 2× | `make bench-capacity` |
| [A `session` read's median excess](read-path.md) | 1.5 ms | 2 ms | `make bench-reads` |
| [Writes pause for a move of 8 GiB](handover.md#where-it-stands), on separate machines 225 ms and 1 Gbit/s apart | 0.40 s at worst in six moves, after a copy of 95–99 s | 0.5 s | `make bench-move` |

## Databases, with the write log off

`make bench-databases` compares [each hold](../docs/reference/connections.md#databases) with PostgreSQL 15's synchronous standby, and with Redis 7.0's replica and `WAIT 1`.
Every copy is 10 ms away and really syncs. Clients are at the primary's site, and pgbench has scale 20. Each cell gives two runs, in operations a second.

| | Clients | Its own replication | `hold: sync` | `hold: output` | The better hold's ratio | Target |
|---|---|---|---|---|---|---|
| pgbench, 7 statements | 1 | 71, 63 | 57, 52 | 11, 11 | 0.80, 0.83 | 0.9 |
| | 16 | 692, 606 | 348, 277 | 142, 108 | 0.50, 0.46 | 0.9 |
| | 64 | 967, 901 | 326, 408 | 221, 256 | 0.34, 0.45 | 0.9 |
| The same in one message | 64 | 861, 791 | 469, 498 | 1,761, 1,905 | 2.0, 2.4 | 2 |
| Redis, `SET` | 1 | 81, 78 | 73, 67 | 71, 64 | 0.90, 0.86 | 0.9 |
| | 50 | 3,373, 2,784 | 1,786, 1,680 | 3,315, 2,947 | 0.98, 1.06 | 0.9 |
| | 200 | 13,290, 11,723 | 5,905, 5,448 | 9,202, 8,064 | 0.69, 0.69 | 0.9 |
| Redis, `GET` | 1 | 6,933, 5,109 | 3,392, 2,897 | 87, 85 | 0.49, 0.57 | |

- **Bytes to the other site,** with the most clients: a transaction takes 216 to 222 with `hold: sync`, or 158 in one message with `hold: output`, where PostgreSQL
  sends about 435. A `SET` takes 27, where Redis sends 70.
- **After a power loss** a new connection writes in 0.4 to 0.7 s plus the database's start. That start took 3.0 to 3.5 s for PostgreSQL, and 0.1 s for Redis.
- **These figures are rough.** Each load ran for 2 or 3 s, with the write log off. The three contenders ran side by side on 32 virtual cores, which their host often kept
  waiting. A third run did not finish in the time allowed. [The journal](hold-sync.md#speed) explains the misses.

## The archive, at 1 GiB

`make bench-archive BENCHFLAGS='-state-mib 1024 -load 0.15 -length 60s'`, once, with all nodes on three cores of a busy AMD EPYC machine.
Quaystall had 1 GiB and 180 writes a second, and the store was SeaweedFS 4.18 on loopback.

| | Measured | Target |
|---|---|---|
| Writes lost when every node was killed at once | 0.4 s | 5 s |
| Uploaded for each write, without full copies | 905 bytes; Litestream 0.5.10 at its defaults, 17,728 | a fifth of Litestream's |
| The first base | 1,018 MiB, stored 1 s after `deploy` returned | |
| To rebuild that base; to replay 10 MiB of log | 6.1 s; 4.6 s | |
| A restore into a new cluster, to full redundancy | 32 s | 300 s at 8 GiB |

The run was too short for an increment. A state of 8 GiB, the full load, and the effect on the waits' p99 have not been measured, and no hosted store has been tried.
