# What the fixes cost

[Each bug's file](bugs/README.md) has its own cost. This page has their sum on the ordinary path: 5eba9b2 against 6da94be, in turn, three runs each, on an idle machine of 32 cores.
Nothing was tuned. Quaystall has `keep_alive: true` at 6da94be, and [the default is slower](bugs/clients-got-each-others-answers.md).

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench 'Capacity$|Peak$' -state-mib 256 -bare=false -length 20s
```

| Median, and range | 5eba9b2 | 6da94be |
|---|---|---|
| The highest rate of writes, a second | 3,357 (3,352-3,444) | 3,601 (3,368-3,642) |
| At 6,000 requests/s: a write's p99 wait beyond the network's, in ms | 23.9 (23.9-25.9) | 25.4 (24.6-26.7) |
| A read's p99 wait, in ms | 6.1 (5.7-6.6) | 5.4 (5.2-5.7) |
| Driftwell's CPU, as a multiple of the app's | 1.63 (1.61-1.64) | 1.71 (1.71-1.75) |

So Driftwell takes about 5% more CPU beside the app's. The other ranges meet. Both commits miss the benchmark's aim of 1.0 for that CPU.

The same command was run again for ae36bd65, after the later fixes. The highest rate of writes was not kept. In one of its three runs the host withheld its processors for 82 s in all, and that run has the worst waits.

| Median, and range | 5eba9b2 | ae36bd65 |
|---|---|---|
| At 6,000 requests/s: a write's p99 wait beyond the network's, in ms | 26.5 (25.8-26.5) | 27.3 (26.7-46.8) |
| A read's p99 wait, in ms | 6.5 (6.5-6.6) | 6.0 (5.7-11.5) |
| CPU of the primary's node for each request, in µs | 585 (578-592) | 628 (619-657) |
| Driftwell's CPU, as a multiple of the app's | 1.65 (1.64-1.67) | 1.74 (1.63-1.78) |

So the primary's node takes about 7% more CPU than at 5eba9b2, and a write's p99 wait is about 1 ms longer.

It was run a third time for 17153671, which has the programs in the kernel, the comparison of times at each cut, and the question to `health` after a write. The pass over the files after that question came later.

| Median, and range | 5eba9b2 | 17153671 |
|---|---|---|
| At 6,000 requests/s: a write's median wait beyond the network's, in ms | 8.1 (7.2-8.3) | 10.2 (9.8-10.2) |
| Its p99, in ms | 25.4 (23.3-25.6) | 26.8 (25.5-27.0) |
| A read's p99 wait, in ms | 5.9 (5.4-6.3) | 5.3 (5.2-5.3) |
| Driftwell's CPU, as a multiple of the app's | 1.64 (1.63-1.66) | 1.65 (1.64-1.65) |

So a write waits about 2 ms longer than at 5eba9b2.

A 404 for an unknown host now [waits for the catalog](bugs/a-node-that-had-just-been-cut-off-denied-a-service.md), and a deploy that gains a host [for all live nodes](bugs/a-lost-services-host-went-to-another-tenant.md). Neither has been timed.

[Moves and failovers](#a-move-and-a-power-loss) have been compared only with a state of 256 MiB.

One cost is in none of these figures, since the benchmarks' clients do not look like browsers: [a browser's reads at the session levels are now linearizable](bugs/a-browsers-cookies-passed-for-its-session.md).

Since those runs each read has gained [a digest of its routing](bugs/a-lost-release-kept-its-number.md), of 38 bytes. That has not been timed.
A new copy [first asks the primary which backups are behind](bugs/a-slow-backup-was-the-source-of-its-replacement.md), and loads the primary if all are.
After a restore of all members, [waiting writes need a clock that can date them](bugs/a-restored-ledger-was-younger-than-its-dates.md), and a second delivery.
A `Location` [gives some of its 409s only when every node answers](bugs/a-location-gave-up-on-a-write-that-waited.md), and asks each of them six times for that.
A node's [change of site](bugs/a-node-took-its-vote-to-another-voters-site.md) now needs the catalog, and a drain if another node is there.
A deletion or a recovery of a service whose record the catalog has lost [makes deploys need every node](bugs/an-ending-forgot-the-hosts-that-it-had-missed.md), until one has reached them all.
A record [lists the restarts of its name's ended incarnations](bugs/an-old-tombstone-erased-a-restored-service.md), and a copy with any other outlives its deletion.
A clean stop that leaves a group without a quorum [waits for other voters to record it](bugs/a-clean-restart-left-no-proof.md), for up to ten seconds. It takes all ten if they are silent.
`node drain` and `node remove` [exit 1 for a node that is down or runs 5eba9b2](bugs/a-dead-node-was-removed-with-a-service-that-the-catalog-lacked.md).
After `delete --force`, a node that was cut off [may keep the deleted data](bugs/a-write-after-a-forced-deletion-was-erased.md), even if it has served only reads. A leader without the catalog adds up to four small entries a second to its log while it takes writes, and one for each 128 KiB.
A member without the catalog keeps 256 KiB of its log even on a nearly full disk, where it kept none. That is 250 MiB for 1,000 services whose logs are that long.
One 504 from an app to a write [costs it its live readers until it next starts](bugs/a-backup-held-half-of-an-unanswered-write.md).
A record that has [missed more releases than its history holds](bugs/a-host-was-forgotten-with-its-release.md) makes every tenant's deploys need all nodes, until one has reached them all.

## Reads without leases

This is the largest cost that was measured. A linearizable read [now waits for a quorum](bugs/a-lease-outlasted-a-stopped-clock.md). The commits ran in turn, three times each, on an idle machine of 32 cores.

```sh
go test -tags seccomp ./bench -run '^$' -bench '^BenchmarkReads$/live-linearizable' -benchtime 1x -state-mib 256 -length 10s -reads-rate 2000
```

| Wait beyond the network's, in ms: median, and range | 5eba9b2 | 9d5eae1f |
|---|---|---|
| A linearizable read's median | 2.3 (2.3-2.5) | 35.1 (35.0-35.4) |
| Its p99 | 6.3 (6.3-6.6) | 40.1 (39.8-40.3) |
| A write's median | 6.0 (6.0-6.4) | 10.1 (9.6-11.1) |
| Its p99 | 20.7 (20.7-20.9) | 26.4 (26.0-26.5) |

Both commits miss the benchmark's aim of 2 ms for a read. The writes' figures include all the earlier fixes. How much of their 4 ms is due to this one is not known.

## A move and a power loss

Quaystall at `linearizable`, with 256 MiB and 6,000 requests/s. The commits ran in turn, three times each, on a machine of 32 cores that ran nothing else. Its host withheld the processors for 2 to 81 s in all in each run.

```sh
go test -tags seccomp ./bench -run '^$' -bench 'Move$' -benchtime 1x -state-mib 256 -length 10s -move-level linearizable
```

| Median, and range | 5eba9b2 | 33547e0b |
|---|---|---|
| The copy, in s | 6.7 (6.6-7.3) | 8.0 (7.4-8.0) |
| Writes from Asia stop at the handover, in ms | 116 (94-156) | 140 (95-164) |
| Writes from Europe do, in ms | 380 (359-413) | 434 (388-457) |
| Writes from Asia resume after the power loss, in ms | 1,049 (998-1,065) | 1,069 (1,048-1,161) |
| Asia's backlog is gone, in ms | 2,634 (2,616-2,635) | 2,818 (2,299-3,234) |

So the copy takes about a second longer. The other ranges meet. No request failed in a move. Both commits miss some of the benchmark's aims, so it exits 1.
In each run of either, the power loss broke the connections of one to three writes without a key. At 33547e0b one of those was due just after the fault, which that version of the benchmark counts as a miss.

## The fixes after 0.3.0

60fc4d91 against 00e82e37, in turn, three runs each, on an idle machine of 32 cores, with `-bench 'Peak$' -state-mib 256 -bare=false -length 20s`.

| Median, and range | 60fc4d91 | 00e82e37 |
|---|---|---|
| At 6,000 requests/s: a write's median wait beyond the network's, in ms | 7.1 (7.1-7.4) | 7.7 (7.7-8.0) |
| Its p99, in ms | 18.4 (18.3-18.5) | 18.8 (18.0-19.3) |
| A read's p99 wait, in ms | 5.6 (5.4-5.7) | 5.4 (5.1-5.7) |
| Driftwell's CPU, as a multiple of the app's | 1.38 (1.37-1.40) | 1.41 (1.39-1.42) |

So a write waits about 0.6 ms longer. The other ranges meet. Both commits miss the aim for CPU, and the generator was late in two runs of the old and one of the new.
Page loads, moves and `hold: sync` also got dearer, and were not measured.

### With the formats of version 4

The same benchmark, of 60fc4d91 against 450990a5, in turn, three runs each.

| Median, and range | 60fc4d91 | 450990a5 |
|---|---|---|
| A write's median wait beyond the network's, in ms | 7.1 (6.6-8.4) | 7.6 (7.3-7.9) |
| Its p99, in ms | 17.6 (16.8-21.7) | 18.6 (18.3-18.7) |
| A read's p99 wait, in ms | 5.1 (4.9-6.2) | 5.1 (5.0-5.2) |
| Driftwell's CPU, as a multiple of the app's | 1.37 (1.34-1.41) | 1.40 (1.38-1.41) |

These are about 00e82e37's figures, so the times in the log and the other new fields show no cost of their own.

### A two-minute day

The main job at `linearizable`, with its power loss and its cut-off: 60fc4d91 against 19501d39, in turn, three runs each, on a machine of 32 cores that ran nothing else. A run has about 548,000 requests. Nothing was tuned.

```sh
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 6m -length 2m -state-mib 256 -settled -bench 'MainJob/linearizable'
```

| First, second and third run | 60fc4d91 | 19501d39 |
|---|---|---|
| The mean wait, with the network's, in ms | 101.9, 94.3, 94.0 | 99.1, 88.9, 93.2 |
| A write's p99 wait beyond the network's, in ms: Asia | 471, 334, 291 | 440, 324, 428 |
| Europe | 575, 380, 424 | 472, 380, 438 |
| America | 156, 136, 206 | 152, 130, 239 |
| A read's p99 wait beyond the network's, in ms: Asia | 337, 251, 222 | 327, 226, 283 |
| Europe | 299, 238, 196 | 250, 230, 242 |
| America | 121, 61, 66 | 88, 78, 133 |
| Writes answered with 409 `in-doubt` | 0, 6, 0 | 0, 0, 0 |
| Writes without a key whose connection broke | 6, 1, 1 | 1, 1, 2 |
| Other requests that ended refused or unanswered | 0, 0, 0 | 0, 0, 0 |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| The generator's p99 lateness, in ms | 3.81, 2.71, 1.67 | 2.05, 1.74, 1.91 |
| The host withheld the processors, in s in all | 373, 70, 3 | 23, 29, 16 |

No promise was broken, and every write that failed was due at the power loss.
All the waits' ranges meet, so these runs show no cost, but they vary too much to rule one out: five of the six p99s have a higher median at 19501d39.
The generator passed its limit of 2 ms in two runs of the old and one of the new, so by the benchmark's own rule those runs' waits do not count.

### A flash crowd and a swing

Both at `linearizable` and the full request rate, with 1 GiB and no faults: 60fc4d91 against 9f3baf04, in turn, three runs each, on a machine of 32 cores that ran nothing else. Nothing was tuned.

```sh
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 4m -state-mib 1024 -length 20s -bench 'FlashCrowd/linearizable'
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 6m -state-mib 1024 -length 3m -bench 'Swing/linearizable'
```

| First, second and third run | 60fc4d91 | 9f3baf04 |
|---|---|---|
| **The flash crowd**, of 404,000 to 424,000 requests | | |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| Requests that ended refused, in doubt or unanswered | 0, 0, 0 | 0, 0, 0 |
| From the crowd to the start of its copy, in s | 4.5, 4.5, 4.5 | 5.6, 4.5, 5.8 |
| The copy, in s | 14.2, 14.1, 14.1 | 14.2, 14.1, 14.1 |
| From the copy's end to the primary's arrival, in s | 4.6, 4.4, 4.1 | 5.0, 3.9, 4.6 |
| From a crowd beside a copy to the primary's arrival, in s | 7.7, 7.6, 7.2 | 8.7, 7.3, 7.7 |
| The longer stop of writes in its two moves, in ms | 391, 292, 301 | 291, 355, 453 |
| The generator's p99 lateness, in ms | 2.08, 1.71, 1.65 | 1.68, 1.70, 1.65 |
| **The swing**, of about 1,045,000 requests | | |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| Requests that ended refused, in doubt or unanswered | 0, 0, 0 | 0, 0, 0 |
| The mean wait, with the network's, in ms | 56.6, 57.5, 56.9 | 56.8, 57.3, 56.6 |
| Copies begun before the swing | 2, 2, 2 | 2, 2, 2 |
| Copies begun after it | 1, 1, 1 | 1, 1, 1 |
| The stop of writes in its one move, in ms | 337, 370, 334 | 312, 249, 353 |
| The generator's p99 lateness, in ms | 1.51, 1.60, 1.46 | 1.48, 1.48, 1.59 |
| **In both**, the host withheld the processors, in s in all | 117, 97, 19 | 58, 21, 60 |

No move failed an attempt. Every run met its benchmark's aims but the old commit's first flash crowd, whose generator was late.
All the ranges meet, though in two runs of 9f3baf04 the crowd's copy began about a second later. The cause was not looked for.

`make bench-crowds` has 8 GiB and both levels. Its crowd stays for a minute, where this one stayed for 20 s, and its swing lasts 12 minutes.
Three minutes hold only one change of continent, so these runs do not test the limit of one copy in 10 minutes.

### A three-minute day at `session`

The `session` leg of `make bench-short`, with its power loss and its cut-off: 60fc4d91 against 86fb9a08, in turn, three runs each, on a machine of 32 cores that ran nothing else. A run has about 823,000 requests. Nothing was tuned.

```sh
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 6m -length 3m -state-mib 256 -settled -bench 'MainJob/session'
```

| First, second and third run | 60fc4d91 | 86fb9a08 |
|---|---|---|
| The mean wait, with the network's, in ms | 33.9, 33.5, 32.6 | 104.7, 32.7, 33.2 |
| A write's p99 wait beyond the network's, in ms: Asia | 475, 267, 281 | 11,308, 222, 277 |
| Europe | 137, 141, 116 | 1,265, 93, 183 |
| America | 78, 46, 70 | 1,152, 30, 78 |
| A read's p99 wait beyond the network's, in ms: Asia | 69, 73, 64 | 392, 58, 64 |
| Europe | 12, 12, 11 | 78, 10, 13 |
| America | 80, 80, 80 | 82, 80, 80 |
| Writes resume everywhere after the power loss, in ms | 957, 1,031, 924 | 1,441, 1,109, 915 |
| After the cut-off, in ms | 787, 755, 684 | 721, 769, 663 |
| The longest stop of writes in three moves, in ms | 238, 435, 257 | 371, 279, 306 |
| Writes answered with 409 `in-doubt` | 0, 0, 0 | 0, 0, 0 |
| Writes without a key whose connection broke | 1, 4, 1 | 3, 1, 2 |
| Other requests that ended refused or unanswered | 0, 0, 0 | 0, 0, 0 |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| The generator's p99 lateness, in ms | 1.35, 1.41, 1.43 | 32.65, 1.41, 1.52 |
| The host withheld the processors, in s in all | 19, 19, 12 | 956, 13, 28 |

No promise was broken, no move failed an attempt, and every write that failed was due at the power loss.
The first run of 86fb9a08 was far slower. Its host withheld the processors for 956 s and its generator was late, so by the benchmark's own rule its waits do not count. It was not repeated.
The other two show no clear cost, but two runs cannot rule one out. In every run the worst p99 is over 200 ms, far from the main job's target.

The full job lasts 30 minutes, has 8 GiB and makes its own copies. The bare and `linearizable` legs were not run here, so there is no score against the bare container.

## The fixes after 0.4.0

The old commit is release 0.4.0, d08790f1 ("journal: the whole check of promises, and what was not run"). Old and new ran in turn, three times each, with no warm-up run.
Each benchmark had a quiet 32-core virtual machine: AMD EPYC, 128 GiB, Linux 6.18. Nothing was tuned, and no run was dropped. Later commits were not timed.

### Capacity and peak

The new commit is 65d8be49 ("journal: weigh the ways to undo a failed release that has called out").

```sh
make bench-capacity BENCHFLAGS='-length 12s -timeout 4m'
```

| First, second and third run | d08790f1 | 65d8be49 |
|---|---|---|
| The highest rate of writes, a second | 2,707, 2,932, 2,798 | 2,702, 2,826, 2,630 |
| The bare app's, with fsync | 2,086, 1,952, 2,057 | 1,935, 2,023, 1,922 |
| At 6,000 requests/s: a write's median wait beyond the network's, in ms | 8.4, 8.1, 8.0 | 7.9, 9.4, 9.2 |
| Its p99, in ms | 20.5, 20.1, 19.4 | 20.0, 26.3, 22.8 |
| A read's p99 wait, in ms | 5.8, 5.5, 5.5 | 5.6, 7.9, 6.6 |
| The app's CPU for each request, in µs | 418, 400, 398 | 402, 430, 434 |
| Driftwell's CPU, as a multiple of the app's | 1.43, 1.45, 1.46 | 1.46, 1.49, 1.46 |
| The host withheld the processors, in s in all | 1.8, 0.6, 0.6 | 4.2, 6.4, 3.9 |

All the product's ranges meet, but every median is worse: 3% fewer writes, 1.1 ms more for a write and 2.7 ms at its p99, and about 8% more CPU in the app, which Driftwell's CPU matches.
The bare app was 6% slower in the new commit's runs too, and the host withheld more. So these runs neither show a small cost nor rule one out.
Both commits miss the same three aims: twice the bare rate, a write's p99, and the CPU.

### The short day

The new commit is b950dc60 ("docs: put back limits and steps that the shorter manual had lost"). Of `make bench-short`, the `session` leg ran three times on each commit, and the `linearizable` leg once, on the new one only.
The `bare` and `score` legs did not run, so there is no comparison with the bare container. A run has about 822,000 requests, a power loss, a cut-off and three moves.

```sh
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 6m -length 3m -state-mib 256 -settled -bench MainJob/session
```

| First, second and third run | d08790f1, `session` | b950dc60, `session` | b950dc60, `linearizable` |
|---|---|---|---|
| Broken promises | 0, 0, 0 | 0, 0, 0 | 0 |
| Writes without a key whose connection a fault broke | 1, 2, 3 | 1, 1, 1 | 0 |
| Other requests that ended refused, in doubt or unanswered | 0, 0, 0 | 0, 0, 0 | 0 |
| The mean wait, with the network's, in ms | 35.9, 44.0, 32.3 | 34.7, 33.4, 32.3 | 81.8 |
| The score: the worst of the next six, in ms | 604, 229, 315 | 339, 253, 202 | 378 |
| A write's p99 wait beyond the network's, in ms: Asia | 420, 183, 315 | 339, 253, 202 | 378 |
| Europe | 604, 197, 92 | 266, 166, 110 | 210 |
| America | 156, 229, 45 | 118, 49, 33 | 114 |
| A read's p99 wait beyond the network's, in ms: Asia | 63, 61, 77 | 205, 61, 65 | 211 |
| Europe | 33, 34, 12 | 21, 13, 11 | 84 |
| America | 81, 103, 80 | 80, 82, 80 | 38 |
| Writes resume everywhere after the power loss, in ms | 1,036, 1,456, 926 | 973, 979, 1,161 | 954 |
| After the cut-off, in ms | 934, 906, 684 | 760, 751, 648 | 820 |
| The longest stop of writes in a move, in ms | 552, 340, 312 | 307, 363, 302 | 342 |
| The generator's p99 lateness, in ms | 2.35, 7.01, 1.30 | 2.13, 1.51, 1.19 | 2.87 |
| The host withheld the processors, in s in all | 221, 821, 8 | 350, 63, 2 | within the 350 |

Every leg passed, and no move failed an attempt. All the ranges of waits meet, so these runs show neither a cost nor a gain.
The generator passed its limit of 2 ms in two runs of the old commit, in the first of the new, and at `linearizable`. By the benchmark's own rule those runs' waits do not count.
Every score is over 200 ms, far from the main job's target.

### The dearer fixes, one by one

These come from each fix's own page, which has the rest. What was measured there ran on a busy machine, so it is rough.

| Fix | Its cost | How we know |
|---|---|---|
| [Calls to the outside wait for a commit](outbound-calls.md) | With sites 20 ms apart, a call takes 22 ms, not 0.3-0.5. An upload runs at 200-251 MiB/s, not 296-459. | Measured, three runs each |
| [A start commits only when it ends](uncut-starts.md) | A failover whose start writes 256 MiB takes 6.8-6.9 s, not 4.2-4.5. Quaystall's is no slower. | Measured, three and eight runs each |
| [Layers](layers.md) | With sites 40 ms apart, a read that logs outside `scratch` takes 47 ms, not 4. The median failover stays at 103 ms, and the worst was 610, against 454. | Measured, one trial and eight runs each |
| [`check` kills at each operation](kill-points.md) | 98 s, not 31, for a SQLite app. | Measured, one run each |
| [Hiding work from readers](hiding-work.md) | No near reads while the work lasts. Quaystall lost none. | Reasoned. Quaystall: one run each |
| [`sites` at the gateway](sites-at-the-gateway.md) | A handshake abroad takes its round trips to `sites`, and one more. | Reasoned |
| [Trusted clocks](trusted-clocks.md) | On a lone guest without `--trust-clock`, a bounded read and `hold: sync` wait for a quorum. | Reasoned |
| [Clean stops](clean-stops.md) | A power cut after a stop by hand loses the member's claim. | Reasoned |
| [Streamed writes](bugs/a-move-stopped-a-silent-streamed-write.md) | A subscription by `POST` delays a move by up to five minutes. | Reasoned |
| [Names after a catalog's restart](bugs/a-catalog-that-is-restored-without-notice.md) | A first deploy needs most nodes. | Reasoned |
| [Revoked machines](bugs/a-command-cannot-tell-a-revoked-machine-from-a-survivor.md) | A command waits for the median node, not the third nearest. | Reasoned |
| [The median clock](median-clock.md) | Up to six small calls from each node every 30 s. | Reasoned |
| [Stores that differ](stores.md) | Four to eight requests for a search in a long history, not one. | Reasoned |
