# The figures of 0.3.0, run by run

[Performance](../docs/performance.md) gives one figure for each thing. These are the runs behind them, with those of the release before, and the measurements that it leaves out.
An **excess** is a wait beyond what the network explains. Unless a row says otherwise, the app is Quaystall, and the sites are on three continents.

## A whole day

The **main job** is the chief benchmark. It compresses a day's demand into 30 minutes, with a peak of 6,000 requests/s,
on six sites of two machines and 8 GB of state. The primary loses power at one peak, and is cut off for 20 s at the next.
The **score** is the worst of six p99 excesses: reads and writes, on each continent.

Each column is one run of 0.3.0 on twelve shared virtual machines of 8 cores, with one more for the clients. The app had live readers and
`keep_alive: true`, and no archive. Each node could send 1 Gbit/s to each other site. The generated days are `-day 70801` and `-day 70802`, to which nothing was tuned.

| | Reference day: `linearizable` | with [leases](leases.md) | `session` | Generated: `linearizable` | `session` |
|---|---|---|---|---|---|
| Requests, in millions | 8.2 | 8.2 | 8.2 | 4.9 | 5.6 |
| Wrong responses | 0 | 0 | 0 | 0 | 0 |
| Requests with no response, or in doubt | 5 | 32 | 0 | 8 | 1 |
| Slowest failover, s (target 2) | 1.5 | 1.2 | 1.0 | 1.2 | 1.1 |
| Longest stop for a move, s (target 0.5) | 0.40 | 0.43 | 0.26 | 0.23 | 0.26 |
| **Mean wait,** against the network time of one container at the best site | 0.89× | 0.74× | 0.28× | 0.67× | 0.25× |
| Its target | 0.55× | 0.55× | 0.18× | 0.80× | 0.30× |
| **Score,** ms (target about 15) | 1,253 | 217 | 114 | 46 | 158 |
| Processor time that the primary's host withheld, %: mean; worst 10 s | 10; 37 | 8; 32 | 8; 27 | 2; 18 | 3; 30 |
| The same for the clients' host, mean | 19 | 17 | 13 | 11 | 10 |
| The load generator's lateness at p99, ms | 6.7 | 3.6 | 2.1 | 2.5 | 1.9 |

![The writes' p99 excess through the reference day](day-of-0.3.0.svg)

**None of these waits counts by the benchmark's own rules.** Those allow the generator 2 ms of lateness. On the generated days the power was also cut
3 and 4 minutes late, at a third of the peak or less, so only their cut-off is timed as a failover.

The hosts explain much of the difference between the columns. A write's p99 excess is about 42 ms while the primary's host withholds under 3%, 130 ms at 20 to 30%, and 500 ms
above that. So give nodes cores of their own. The bare container scored 5 ms on one such machine, and on another, whose host withheld up to 45%, it left 3% of its requests unanswered.

On one machine, `make bench` plays the day. For separate ones, [set up a cluster](operating.md) with the sites and round
trips of `bench/reference.go`, and run:

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -timeout 2h -bench MainJob/session \
    -cluster cluster/config.yaml -gateways tokyo=http://10.0.1.5:8080,tokyo=http://10.0.1.6:8080,seoul=...
```

The benchmark tells you when to strike which node. Then run `MainJob/bare` and `MainJob/score`. Its clients send the
session header. With `-browsers 1` they are [browsers](../docs/consistency.md#browsers) instead.

## Steady load

This section and the next three are of 0.3.0, with all nodes and clients on one virtual machine: 32 cores of an AMD EPYC, one disk and Linux 6.18.
Each command follows `go test -tags seccomp ./bench -run '^$' -benchtime 1x -timeout 1h`. A cell lists its runs.
At times the host starved that machine, and even the load generator ran seconds late.
[The journal](../journal/measuring-0.3.0.md) has those runs too, and what is known of each miss.

| | 0.3.0 | The previous release | Target |
|---|---|---|---|
| **6,000 requests/s, 8 GiB, just after the import:** `-bench 'Peak$' -bare=false -length 20s -home-mbit 10000` | | | |
| A write's median excess | 11.2, 12.0, 12.1 ms | 18.2, 20.2 ms | 4 ms |
| Its p99 | 92, 138, 378 ms | 114, 133 ms | 13 ms |
| Its stages' medians: queue; app; cut and commit, less the round trip | 0.2; 1.0; 8.1 ms | 0.4; 1.3; 14.6 ms | |
| A read's p99 excess | 8.3, 8.8, 23.1 ms | 10.2, 12.0 ms | no worse |
| The load generator's p99 lateness | 1.7, 1.9, 2.9 ms | 2.1, 2.5 ms | 2 ms |
| CPU for a request in the primary's node, beside about 400 µs in the app | 540, 562, 563 µs | 609, 627 µs | half |
| In a backup's node | 124, 130, 169 µs | 127, 130 µs | half |
| Bytes to a backup, as a share of those that the app wrote | 1/44, 1/53, 1/54 | 1/46, 1/46 | 1/50 |
| **The highest write rate, 1 GiB:** `-bench 'Capacity$' -state-mib 1024 -length 10s` | | | |
| Writes a second | 2,837, 2,948, 3,099 | 2,872, 2,988, 3,142 | |
| Against the bare app with fsync, which takes 1,998 | 1.48× | 1.50× | 2× |
| Writes a second with `DRIFTWELL_WRITE_LOG=off` | 2,971, 3,081, 3,234 | | |
| **12,000 requests/s:** `-bench HighRate/session -high-rate 12000 -state-mib 256 -length 8s` | | | |
| A write's excess in ms: median; p99 | 20, 20; 41, 43 | 30; 60 | p99 of 50, at 16,000/s |
| A read's | 1.7, 1.7; 6.4, 6.7 | 1.8; 8.0 | |
| **Files:** `make bench-files BENCHFLAGS='-length 5s'` | | | |
| Writes of an app that reopens SQLite for each transaction, against the bare app's | 0.29× | | 0.6× |
| Time to read 20,000 warm small files, against a plain directory | 4.2× | | 3× |

- **Waits at 8 GiB vary widely.** On another such machine, the previous release had medians of 12 to 18 ms, and p99s of 34 to 363 ms.
- **The runs at 8 GiB above had no archive:** `"archive": "none"` was added to `Quaystall` in `bench/bench.go`.
- **16,000 and 20,000 requests/s are out of reach** if a fifth of them are writes, since that exceeds the highest write rate.

## A day in three minutes

`make bench-short` plays the main job at full load with both faults, 256 MiB and copies made beforehand. Each column is one run, without an archive.
A move weighs ten times as much as in the whole day, so these means and scores cannot be compared with its targets.

| | Bare, at its best site | `session` | `linearizable` | With `-leases` |
|---|---|---|---|---|
| Wrong responses, in 820,000 requests | 0 | 0 | 0 | 0 |
| Requests with no response: all were writes without a key, cut off by a fault | 0 | 1 | 1 | 5 |
| Mean wait | 88.6 ms | 32.4 ms, 0.37× | 77.2 ms, 0.87× | 76.0 ms, 0.86× |
| Network time in that mean | | 25.8 ms | 57.3 ms | 58.1 ms |
| Score | 3.4 ms | 191 ms | 434 ms | 279 ms |
| The score without the first 18 s | | 158 ms | 162 ms | 238 ms |
| Writes resume: after the power loss; after the cut-off | | 0.97; 0.73 s | 0.97; 0.71 s | 1.25; 0.85 s |
| Longest stop for a move | | 312 ms | 349 ms | 395 ms |

## Reads

The load is 6,000 requests/s, spread evenly over six sites. Add `-state-mib 256 -length 10s` to each command.

| | Measured | Target | Command |
|---|---|---|---|
| A linearizable read's wait beyond the longer of the trips to the primary and to the nearest other voter: median; p99 | 2.1, 2.7; 6.1, 8.3 ms | 2; 8 ms | `-bench 'Reads$/live-linearizable'` |
| Its median excess at the primary's site, where that voter is 30 ms away | 31.3, 31.7 ms | | the same |
| With leases, its excess: median; p99. In the second run the generator was 2.3 ms late. | 2.9, 5.3; 7.6, 15.0 ms | 2; 8 ms | the same, with `-leases` |
| With leases, its median excess at the primary's site | 2.1, 3.7 ms | 2 ms | the same |
| Browsers' `session` reads that are served on their continent | 100.00%, 100.00% | 99.5% | `-bench BrowserReads` |
| Their excess: median; p99 | 1.6, 2.3; 16, 17 ms | | the same |
| Growth of reads' p99 when a copy gets a tenth of a core, or stops for 200 ms each second: `session`; `linearizable` | at most 43; 70 ms, and nothing is refused | 80 ms | `-bench SlowCopy -length 6s`, at 1,000 requests/s |

## Moves, failovers and bad links

The load is 6,000 requests/s, and the state is 8 GiB unless the command says otherwise.

| | Measured | Target |
|---|---|---|
| **Sites 10 ms apart, 8 cores for a primary:** `-bench 'Failover$' -length 8s` | | |
| Writes stop for a move, which refuses nothing | 132, 157 ms | 70 ms |
| Waits are normal again after a further | 118, 93 ms | 1 s |
| Writes stop when the primary's node freezes | 638, 685 ms | 700 ms |
| Waits are normal again after a further | 1.1, 0.8 s | 2.3 s |
| Requests with no response: from the frozen site; from the others | 41, 51; 0, 3 | |
| **Across an ocean of 200 ms and 1 Gbit/s:** `-bench 'Move$' -length 10s` | | |
| The copy | 78 s | 89 s |
| Writes stop for the move: near the new primary; near the old one | 197; 417 ms | 450 ms |
| Writes resume after the new primary loses power | 0.94 s | 0.7 s |
| The backlog is gone after | 2.5 s | 3 s |
| Requests due after that power loss that got no response | 4 | 0 |
| **A crowd arrives far from every copy:** `-bench NearReads -length 45s` | | |
| Until 90% of its reads are served nearby | 12 s | 15 s |
| **An app that takes 20 s to start, and [starts early](../docs/reference/placement.md#slow-apps-start-early),** at 100 requests/s with little state: `-bench SlowStart` | | |
| Writes stop: for a move; for a failover | 77; 465 ms | 500; 1,500 ms |
| **Sites 80 ms apart, and 1% loss on every link:** `-bench PacketLoss -state-mib 256 -length 10s` | | |
| Growth of a write's median wait | 2%, 1% | 20% |
| Its p99: without loss; with it | 190, 202; 310, 307 ms | |
| **A primary that is slow but alive:** `-bench LimpingPrimary -state-mib 256 -length 20s` | | |
| It is replaced: if its links lose packets; if its host stalls it | 4.1; 5.7, 5.9 s | 10 s |

## Crashes

These are from `make bench-crashes`, as recorded in b25df66f: three sites 30 ms apart and 400 requests/s, on four shared cores of an AMD EPYC. Each
is the time from the nodes' start to the next acknowledged write, in three rounds.

| | Measured | Target |
|---|---|---|
| A site is down, and the primary's node is killed | 0.8–1.0 s | 2 s |
| A site is down, and both other nodes are killed | 1.3–1.6 s | 2 s |
| All nodes are killed, and the catalog stays up | 0.3–2.2 s | 3 s |
| All nodes lose power, and the catalog stays up | 0.6–0.8 s | 3 s |

On a starved host, 0.3.0 took 1.0–1.9, 2.0–2.8, 1.1–2.6 and 0.8–1.4 s for those rows, and so missed the second target.

After a power cut with one site still off, one `driftwell node vouch` gave 1,000 sleeping services their leaders in 4.2 s
(`BENCHFLAGS='-vouched 1000'`, one run). The target is 30 s for 5,000, which has not been measured.

## Pages in a browser

`make bench-pages` has Chromium follow a link to a logged-in page, from Tokyo. The bare server and the primary are in London, 220 ms
away, and Tokyo has a copy. Each spec has `outbound: true` and what [`check --write`](../docs/reference/check.md#what-it-recommends) added then, which included live readers wherever its samples did not refute them.
These are medians of nine loads in ms, bare and then replicated, from one run on three cores of a shared AMD EPYC machine, as recorded in ca979bc0.

| | Empty cache | Warm cache | Requests that still go to London |
|---|---|---|---|
| Django's admin, for which the target is 3× | 1,430 and 208: **6.9×** | 542 and 115: **4.7×** | none |
| PocketBase's dashboard | 2,742 and 783: 3.5× | 607 and 485: 1.3× | 1 |
| DokuWiki | 1,030 and 689: 1.5× | 520 and 545: 1.0× | 1 or 2 |

A page that waits for a write, as DokuWiki's do, gains little. A typed address costs [one trip to the primary](../docs/consistency.md#browsers) more.
While the machine was overloaded, Django gained only 1.8× and 1.9× ([all the runs](../journal/a-good-spec.md#pages)).

## Instances

`make bench-instances` runs Quaystall with [an instance](instances.md) for each market, and checks every answer. These figures, as recorded in 1e5f78d0, are from four nodes
with no distance between them. With 5,720 instances each node has 4,300 members, as it would with 100,000 on 70 nodes.

| | Measured | Target |
|---|---|---|
| **600 instances, 8 cores a node, three runs** | | |
| New instances a second, at each node | 15–16 | 14.3, which is 1,000 on 70 nodes |
| A new key's first write, median | 162–164 ms | 300 ms |
| A wake, median | 120–128 ms | 60 ms |
| **1,000 instances, all nodes on six busy cores, one run** | | |
| A release on all | 74 s | 105 s, which is 10 minutes at 4,300 members a node |
| A lost node's 750 members are replaced | 3 s after the timer | 60 s, for 4,300 |
| **5,720 instances, on the same six cores, one run** | | |
| An idle node's memory | 229–242 MB | 300 MB |
| The busiest idle node, with two readings of its metrics in 20 s | 8.5% of a core | 5% |
| One node restarts, until all are redundant | 14 s | |
| **5,720 instances, after all nodes are killed, one run each** | | |
| Until all are redundant, on nine busy cores; on three | 57 s; 119 s | |

On separate machines, one run each: 70 nodes made 330 instances a second, until [a bug that is now fixed](../journal/many-instances.md#on-separate-machines) stopped them at 40,000.
256 busy markets took 840, 2,160, 1,990 and 3,800 writes a second on 4, 8, 16 and 32 machines of two cores, where one primary took 1,650. That is 2.3×, against a target of 10×.

**Simulated,** by `make bench-fleet-simulated`: a million instances give each of 1,000 machines 889 to 6,226 members, with a median of 2,929.
A directory of that size finds a row in 0.09 ms, replaces one in 0.36 ms before its commit, and reads them all in 0.66 s.

## Other measurements

These are from commit 5eba9b2 or before, and mostly from single runs. Streams' messages, and linearizable reads near the primary, then
needed no round trip to a quorum, so they now wait that much longer.

| | Measured | Target | Command |
|---|---|---|---|
| A write's p99 excess [on separate machines](../journal/tail.md), 8 GiB | 27–30 ms; 45–60 on a busy host | 25 ms | `driftload run` |
| Highest request rate of an 8-core primary | 8,750/s | 9,000/s | `make bench-against` |
| [A message's median excess](../journal/checker.md#what-those-rules-found) with 1,000 streams open: to 10 of them; to all | 5.1 ms; 17 ms | 10 ms | `make bench-streams` |
| [A body of 2 GiB](../journal/bodies.md#results), as a share of 1 Gbit/s at 150 ms, on five busy cores: down; up | 71–94%; 80% | 80% | `make bench-bodies` |
| A queued write's median wait beyond the round trip to the nearest other site, at 2,000/s | 1.9 ms | 5 ms | `make bench-queue` |
| 20,000 requests/s, a fifth of them writes | overloaded | | `make bench-rate` |
| [A service of 64 GB](../journal/large.md) | A move takes 91 s. A failover pauses writes for 0.45 s, and then overloads the cold primary. | | `make bench-large` |

## Databases

`make bench-databases` compares [each hold](../docs/reference/connections.md#databases) with PostgreSQL 15's synchronous standby, and with Redis 7.0's replica and `WAIT 1`.
Every copy is 10 ms away and really syncs. Clients are at the primary's site, and pgbench has scale 20.
These are operations a second, from one run of 0.3.0 on 32 idle cores of an AMD EPYC, with `-load-seconds 3`.

| | Clients | Its own replication | `hold: sync` | `hold: output` | The better hold's ratio | Target |
|---|---|---|---|---|---|---|
| pgbench, 7 statements | 1 | 82 | 65 | 11 | 0.79 | 0.9 |
| | 16 | 838 | 380 | 150 | 0.45 | 0.9 |
| | 64 | 1,325 | 527 | 320 | 0.40 | 0.9 |
| The same in one message | 64 | 1,410 | 530 | 2,758 | 1.96 | 2 |
| Redis, `SET` | 1 | 90 | 75 | 78 | 0.87 | 0.9 |
| | 50 | 4,222 | 1,882 | 3,838 | 0.91 | 0.9 |
| | 200 | 15,079 | 6,273 | 13,723 | 0.91 | 0.9 |
| Redis, `GET` | 1 | 7,715 | 3,890 | 90 | 0.50 | |

- **Bytes to the other site,** with the most clients: a transaction takes 207 with `hold: sync`, or 171 in one message with `hold: output`, where PostgreSQL
  sends about 450. A `SET` takes 29 to 33, where Redis sends 72.
- **After a power loss** a new connection writes in 0.4 to 0.7 s plus the database's start. That start took 2.3 to 2.4 s for PostgreSQL, and 0.1 to 0.2 s for Redis.
- **With many clients, a commit takes two round trips** under `hold: sync`, because PostgreSQL flushes its log in [one process at a time](../journal/measuring-0.3.0.md#pgbench).

## Beside LiteFS

A 3-minute reference day with 256 MiB, one run each, on one 8-core machine, as recorded in 05d689cf. LiteFS 0.5.14 had its primary at the best single site and a
replica on each other continent, and no faults. It responds to a write before replicating it, and its reads were allowed to be stale.
Driftwell was at `session` with its copies made, and had both faults.

| Load at peak | LiteFS: mean wait | its writes: median, p99 | Driftwell: mean wait |
|---|---|---|---|
| 180 requests/s | 28.8 ms | 85 ms, 235 ms | not run |
| 600 | 100.9 ms | 207 ms, 1,969 ms | 32.7 ms |
| 6,000 | overloaded: almost no write was answered in time | | see above, on 32 cores |

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench LiteFS -litefs /path/to/litefs -state-mib 256 -length 3m -load 0.1
```

## A fleet

Figures in bold miss their targets. They are from one run of [the benchmark](../bench/README.md#a-fleet) at commit ea9b3bbc, with 5,000 services on 70 nodes, each at a site of its own
(`-fleet-services 5000 -fleet-phases wake,day,loss -length 90s -state-mib 256`). Twelve 8-core virtual machines had the reference network's delays between them.
Six ran one node each. The other six ran ten or eleven, which were no distance apart, so most services had all their members on one machine.
The catalog was on three continents. "Steal" is the share of a machine's time that its host withheld, and the machines' processors were not all alike.

| | Target | Measured | Steal |
|---|---|---|---|
| A tenant's first deploy, with its first write: median of 9 | 2 s | 1.4 s | |
| 4,991 first deploys, begun at once | 50 a second | **40 a second**, and none failed | 0 to 13% |
| Times that a node took a peer for down meanwhile | 0 | **68** | |
| A sleeping Quaystall responds, its start included: median, and worst of 100 | 300 ms | 97 ms, **360 ms** | 0 to 40% |
| An idle node's memory with 214 members (when empty) | | 146 MB (80) | |
| All of that growth, by member | 100 KB | **313 KB** | |
| The busiest idle node's share of a core (when empty) | 5% | **15.5%** (12.3%) | 0 to 40% |
| [The main job](../docs/performance.md#a-whole-day) at full load beside the tenants, against alone: mean wait, linearizable and session | 1.1× | 1.00×, 0.94× | 1 to 61% |
| A site is lost, and the last of its 201 services takes a write | 5 s | **8.4 s** | 4 to 16% |
| The same with the catalog down, beside a machine that was 70% busy | 5 s | **over 30 s** | 3 to 6% |

The growth in memory includes each node's mirror of the whole catalog. The comparison of the main job is weak: with so much steal its p99 was over 400 ms
even alone, and the load generator was 3 ms late in the linearizable run beside the tenants.

## The archive

`make bench-archive BENCHFLAGS='-length 20s'`, once, with all nodes and SeaweedFS 4.18 on one machine: 32 cores of an AMD EPYC, and one disk.
Quaystall had 8 GiB and 1,200 writes a second.

| | Measured | Target |
|---|---|---|
| Writes lost when every node was killed at once | 1.8 s | 5 s |
| Uploaded for each write, without full copies | 820 bytes | |
| The same in an earlier run, with 1 GiB and 180 writes a second | 905 bytes; Litestream 0.5.10 at its defaults, 17,728 | a fifth of Litestream's |
| The first base | 8,110 MiB, stored 32 s after `deploy` returned | |
| To rebuild that base; to replay 27 MiB of log | 27 s; 2.7 s | |
| A restore into a new cluster, to full redundancy | 58 s | 300 s |

The run was too short for an increment, so a moment further from its base takes longer to restore. No hosted store has been tried.
Keep an S3 server off the nodes' disks: just after the first base, the writes' p99 wait was 726 ms here. A directory is synced as it is written, which spares them that.
What an archive on another machine adds to waits has not been measured.
