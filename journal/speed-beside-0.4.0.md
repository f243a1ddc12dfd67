# Speed beside 0.4.0

Release 0.4.0 (d08790f1) and the new program ran in turn, three times each, with no warm-up run, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC, and 128 GiB.
Nothing was tuned, and no run was dropped. Cells list the first, second and third run. [The last section](#capacity-and-peak-timed-again) has the latest commit that was timed.

## Capacity and peak

The new commit is 53dc968a ("commit: test again what a read needs before the pipeline hears of a commit"). The state is 1 GiB.

```sh
make bench-capacity BENCHFLAGS='-length 12s -timeout 4m'
```

| | 0.4.0 | New | Target |
|---|---|---|---|
| **The highest rate of writes,** a second | 2,751, 2,791, 2,841 | 3,230, 2,997, 3,068 | |
| The bare app's, with fsync | 1,934, 1,801, 1,860 | 2,079, 1,858, 1,936 | |
| With its syncs off | 5,228, 5,135, 4,816 | 5,286, 5,126, 4,970 | |
| Against the first | 1.42, 1.55, 1.53 | 1.55, 1.61, 1.58 | 2 |
| Against the second | 0.53, 0.54, 0.59 | 0.61, 0.58, 0.62 | 0.8 |
| CPU for each, in µs: the app | 595, 587, 574 | 534, 574, 559 | |
| The primary's node | 1,110, 1,126, 1,093 | 1,091, 1,121, 1,108 | |
| The nearest backup's node | 417, 408, 393 | 344, 363, 357 | half |
| Bytes to it, as one part in | 56.8, 56.6, 56.4 | 59.1, 59.2, 59.2 | 40 |
| **At 6,000 requests/s,** in ms: a write's median excess | 8.0, 8.5, 7.3 | 5.9, 5.5, 6.3 | 4 |
| Its p99 | 20.6, 20.6, 19.3 | 17.7, 17.3, 18.9 | the next row + 10 |
| The bare app's p99 | 6.5, 6.1, 6.0 | 5.8, 5.8, 6.2 | |
| A read's median wait | 1.5, 1.6, 1.5 | 1.6, 1.5, 1.7 | 1.2 |
| Its p99 | 5.6, 5.8, 5.2 | 6.4, 6.0, 6.5 | 5 |
| Cuts a second | 260, 253, 286 | 580, 600, 559 | |
| CPU for each request, in µs: the app | 404, 414, 386 | 401, 390, 418 | |
| The primary's node | 555, 555, 532 | 554, 538, 591 | |
| With its flusher, as a multiple of the app's | 1.46, 1.42, 1.47 | 1.46, 1.46, 1.49 | 0.7 |
| The nearest backup's node | 114, 115, 113 | 105, 102, 111 | half |
| Bytes to it, as one part in | 54.1, 53.7, 52.8 | 52.3, 52.2, 53.1 | 40 |
| The generator's p99 lateness, in ms | 1.7, 1.5, 1.2 | 1.5, 1.3, 1.6 | 2 |
| **In both,** the host withheld the processors, in s in all | 2.7, 1.6, 0.9 | 1.3, 2.0, 1.4 | |

By the medians, a write waits 2.1 ms less, the highest rate is 10% higher, and a backup takes 8 to 13% less CPU. **A read's p99 is 0.8 ms worse.** None of those ranges meet.
The primary's CPU has not changed. Only the target for bytes is met. 8 GiB, an archive and other stores were not timed.

## Overload and a failover

The new commit is 97b833ee ("devcluster: wait for a new catalog's roll call to end"), whose benchmark ran both programs. Each of three nodes has one core.

```sh
DRIFTWELL_BINARY=PROGRAM go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 240s \
  -bench 'Overload$/quaystall/linearizable' -state-mib 256 -length 8s -overload-withheld 0 -overload-trace
```

Each run finds its own capacity, so **the new program was offered nearly twice the load.** A dash means that waits were not normal for three seconds in a row within the phase: 8 s, or 13 s after a failover.
The first refusal is read from the trace, in half seconds.

| | 0.4.0 | New | Target |
|---|---|---|---|
| Capacity, in requests/s | 2,093, 1,841, 1,967 | 3,772, 3,658, 3,484 | |
| At 0.8× beforehand: the p90 wait, in ms | 92, 97, 115 | 482, 80, 84 | |
| Unanswered | 0, 0, 0 | 889, 0, 0 | 0 |
| **At 1.5×:** useful work, in % of capacity | 89, 91, 87 | 42, 83, 83 | 90 |
| Answers a second | 1,871, 1,683, 1,713 | 1,580, 3,050, 2,888 | |
| The first refusal, after s | 1.5, 2, 1.5 | 1, 2, 1.5 | at once |
| A refusal's mean wait, in ms | 111, 125, 103 | 129, 131, 112 | |
| p99 excess of attempts not refused, in ms | 561, 839, 769 | 523, 1,133, 723 | 1,000 |
| Back at 0.8×, normal after s | 2, –, 2 | –, –, – | 5 |
| **At 2×:** useful work, in % | 86, 87, 94 | 47, 62, 68 | 90 |
| Answers a second | 1,805, 1,607, 1,863 | 1,798, 2,273, 2,387 | |
| The first refusal, after s | 1, 0.5, 1.5 | 0, 0, 0 | at once |
| A refusal's mean wait, in ms | 102, 97, 107 | 96, 89, 93 | |
| p99 excess of attempts not refused, in ms | 616, 1,076, 533 | 450, 1,532, 512 | 1,000 |
| Back at 0.8×, normal after s | 2, 2, 2 | –, –, – | 5 |
| **At 4×:** useful work, in % | 46, 42, 35 | 20, 54, 39 | 90 |
| Answers a second | 978, 774, 704 | 767, 1,986, 1,356 | |
| The first refusal, after s | 0.5, 1, 0.5 | 0, 0, 0 | at once |
| A refusal's mean wait, in ms | 145, 131, 130 | 187, 178, 199 | |
| p99 excess of attempts not refused, in ms | 2,176, 2,745, 2,901 | 1,256, 1,275, 1,775 | 1,000 |
| Back at 0.8×, normal after s | 3, 3, 4 | –, –, – | 5 |
| **A move at 2×,** each in one attempt, in s | 19.8, 19.2, 15.1 | 18.5, 7.1, 9.4 | |
| Normal after s | 5, –, – | –, –, 4 | 5 |
| A stall of 400 ms: normal after s | 1, 1, 2 | –, 4, 1 | 5 |
| Capacity without one node | 1,927, 1,905, 2,174 | 1,872, 3,119, 2,924 | |
| **A failover** at 0.8× the lesser capacity: normal after s | –, –, – | –, 6, – | 5 |
| The median wait in its 13 s, in ms | 1,140, 8,195, 6,703 | 125, 95, 124 | |
| The p99, in s | 12.0, 19.3, 20.1 | 5.8, 3.6, 8.4 | |
| Attempts refused | 13,455, 52,597, 49,227 | 3,601, 563, 8,671 | |
| Unanswered, and not in doubt | 0, 0, 0 | 0, 0, 0 | 0 |
| The generator's p99 lateness at 1.5×; 2×; 4×, in ms | 8, 6, 3; 2, 3, 3; 19, 4, 4 | 6, 6, 6; 3, 2, 1; 25, 5, 13 | |
| The host withheld the processors, in s in all | 1.9, 12.4, 0.5 | **113.6,** 0.6, 12.6 with the storm below | |

Capacity on one core is 1.9 times as high, and a failover hurts far less, but useful work and the failover both miss their targets.
The new program's first run had a noisy host, and its capacity seems to have halved on the way. In the other two it answered more than 0.4.0 at every multiple, though a smaller share of its capacity at 1.5× and 2×.

**After an overload, the new program's waits never became normal within 8 s: none of nine times, against eight of nine for 0.4.0.**
So its refusals "after 0 s" may be left over from the phase before, and do not show that it reacts sooner.
The cause was not looked for. It may be [the window](window.md), or only the higher load, which `-overload-capacity` would tell. `session`, the other apps and a host that withholds a third were not timed.

## 500 wakes at once

**One run, of 97b833ee alone,** straight after its third run above. Time ran out before 0.4.0's turn, so this does not settle which wakes a crowd sooner ([storms](storms.md)).

```sh
go test -tags seccomp -count 1 ./bench -run '^$' -benchtime 1x -timeout 120s -bench '^BenchmarkStorm$' -storm-seeds 1 -storm-phases wake
```

| Twelve nodes, 1,000 services | | Target |
|---|---|---|
| The deploys | 42 s | |
| The wakes: median; p99; worst | 5.3; 6.6; 6.6 s | |
| The other services before: median; p99; worst | 1; 19; 61 ms | |
| Meanwhile | 3; 121; 285 ms | twice the p99 |
| Unanswered; nodes taken for down | 0; 0 | 0; 0 |
| Lost or doubled, of 3,377 acknowledged writes | 0 | 0 |

This benchmark does not report its generator's lateness. The restart of all nodes was not timed.

## Capacity and peak, timed again

The new commit is "journal: time the judge of demand again". The command, the kind of machine and the order are those of [the first section](#capacity-and-peak), and 0.4.0 ran again too.

| | 0.4.0 | New | Target |
|---|---|---|---|
| **The highest rate of writes,** a second | 2,804, 2,966, 2,924 | 3,023, 3,476, 3,039 | |
| The bare app's, with fsync | 1,824, 1,964, 2,036 | 1,997, 1,785, 1,899 | |
| With its syncs off | 5,148, 5,748, 5,634 | 5,353, 5,228, 5,388 | |
| Against the first | 1.54, 1.51, 1.44 | 1.51, 1.95, 1.60 | 2 |
| Against the second | 0.54, 0.52, 0.52 | 0.56, 0.66, 0.56 | 0.8 |
| CPU for each, in µs: the app | 563, 551, 519 | 457, 517, 453 | |
| The primary's node | 1,129, 1,066, 965 | 997, 992, 939 | |
| The nearest backup's node | 407, 379, 315 | 311, 300, 284 | half |
| Bytes to it, as one part in | 56.6, 57.1, 54.6 | 62.1, 59.6, 62.5 | 40 |
| **At 6,000 requests/s,** in ms: a write's median excess | 8.5, 9.3, 7.1 | 5.1, 5.2, 5.3 | 4 |
| Its p99 | 26.5, 22.1, 18.6 | 15.2, 16.2, 15.1 | the next row + 10 |
| The bare app's p99 | 5.8, 5.7, 5.7 | 5.4, 6.2, 6.8 | |
| A read's median wait | 1.6, 1.7, 1.4 | 1.4, 1.4, 1.4 | 1.2 |
| Its p99 | 7.6, 6.2, 5.0 | 5.4, 5.7, 5.6 | 5 |
| Cuts a second | 251, 235, 288 | 545, 532, 529 | |
| CPU for each request, in µs: the app | 391, 416, 383 | 389, 401, 396 | |
| The primary's node | 537, 563, 531 | 531, 525, 526 | |
| Its flusher | 34, 35, 34 | 5, 4, 5 | |
| Both, as a multiple of the app's | 1.46, 1.44, 1.48 | 1.38, 1.32, 1.34 | 0.7 |
| The nearest backup's node | 112, 116, 111 | 85, 87, 85 | half |
| Bytes to it, as one part in | 54.0, 54.2, 52.9 | 52.7, 53.0, 53.1 | 40 |
| The generator's p99 lateness, in ms | 1.9, 1.4, 1.2 | 1.4, 1.4, 1.6 | 2 |
| **In both,** the host withheld the processors, in s in all | **21.5,** 6.1, 0.7 | 3.3, 0.7, 4.1 | |

By the medians, a write waits 3.3 ms less, and 6.9 ms less at its p99. The highest rate is 4% higher, and a backup takes 21 to 24% less CPU. None of those ranges meet.
The host was noisier for 0.4.0, which flatters these gains: against its quietest run, the third, the waits are 1.9 and 3.4 ms less, and **a read's p99 is still 0.6 ms worse.**
The primary's saving is mostly its flusher's.

The target for bytes is met. That for a write's p99 is met twice, and missed by under 0.1 ms in the second run. **All others are missed.** The storm was not timed again.
