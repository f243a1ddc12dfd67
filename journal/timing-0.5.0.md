# Timing 0.5.0

Two commits ran in turn, three times each, with no warm-up run, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC, and 128 GiB. It held all nodes and all clients.
Each commit ran its own benchmark, with its own build of Quaystall. Nothing was tuned, and no run was dropped. Cells list the first, second and third run, and times are in ms.
Each command follows `go test -tags seccomp ./bench -run '^$' -benchtime 1x`.

A run whose generator was over 2 ms late at p99 is void: by the main job's rule, it says nothing about waits.

## Short days against 0.4.0

`-bench MainJob/LEVEL -length 90s -state-mib 256 -settled`. The new commit is 119d1519. Each run played the three days below, one after another.
The load is the full one, but two faults and the moves fill much of so short a day, so it compares commits and cannot meet the targets for waits. **No promise was broken.** Figures of void days are in brackets.

| | 0.4.0 (d08790f1) | New |
|---|---|---|
| **The reference day at `session`:** score | 523, 455, 449 | 422, 500, (443) |
| Mean wait | 45.0, 44.5, 43.7 | 39.9, 37.5, (37.5) |
| of which network time | 31.9, 30.3, 31.2 | 25.6, 25.4, 24.9 |
| Slower of the two failovers | 1,044, 1,406, 1,028 | 1,043, 905, 980 |
| Longest stop for a move | 243, 299, 308 | 309, 276, 369 |
| Unanswered | 1, 3, 5 | 4, 4, 1 |
| The generator's p99 lateness | 1.90, 1.90, 1.52 | 1.71, 1.65, **2.09** |
| **At `linearizable`,** without leases: score | 416, (520), (9,092) | (536), 531, 475 |
| Mean wait | 106.1, (104.8), (237.2) | (112.8), 113.3, 104.8 |
| of which network time | 71.1, 72.0, 72.1 | 72.3, 71.9, 72.2 |
| Slower of the two failovers | 1,054, 952, 1,930 | 878, 1,351, 1,014 |
| Longest stop for a move | 193, 362, 222 | 280, 442, 324 |
| Unanswered | 0, 2, **91** | 4, 3, 0 |
| The generator's p99 lateness | 1.92, **2.36, 80.3** | **2.09,** 1.68, 1.67 |
| **`-day 91733` at `session`:** score | (326), 231, 284 | 222, 173, 152 |
| Mean wait | (47.4), 40.0, 43.6 | 46.3, 43.6, 43.6 |
| of which network time | 31.1, 28.1, 31.1 | 27.5, 26.1, 27.6 |
| Slower of the two failovers | 1,541, 1,343, 1,359 | 1,658, 1,314, 1,397 |
| Longest stop for a move | 271, 235, 258 | 258, 303, 277 |
| Unanswered | 2, 2, 4 | 1, 2, **14** |
| The generator's p99 lateness | **2.13,** 1.50, 1.53 | 1.81, 1.56, 1.49 |
| **In all three:** CPU seconds, with the generator's | 4,809, 4,718, 4,579 | 4,664, 4,282, 4,274 |
| The host withheld the processors, in s | 104, 24, **250** | 59, 11, 51 |

A reference day has 410,000 requests, and the generated one 520,000. No move failed an attempt. Every unanswered request was a write that a fault left in doubt, or one with no key whose connection it broke,
except for 79 in 0.4.0's third day at `linearizable`, in the run with the noisiest host.

- **At `session` the reference day's mean is 16% lower,** by the medians, and the ranges do not meet. Nearly all of that is network time. The score has not changed: Europe's writes set it in five days of six.
- **At `linearizable` nothing was gained.** The new mean was 7 ms worse in two runs of three, and the score 60 to 115 ms worse than on 0.4.0's only day that counts.
- **On the generated day the score is lower in every run, and the mean is no better.** Its seed was new. Its demand swings, and the best single site would give about 24 ms of network time, so both commits do worse than a primary that stays there and meets no fault.

## Short days against the baseline

The same command, on the reference day, for `session`, `linearizable` and `bare` in each run. The new commit is 86a84342. **No promise was broken.**
The baseline ran its own benchmark, since today's did not get through its set-up with that program in one trial of two minutes on a crowded machine. So its clients are patient, and its generator is older.
**All the baseline's days are void,** even the third, whose host was quiet. So is the new commit's first at each level.

| | Baseline (610bb50) | New | Target for a whole day |
|---|---|---|---|
| **`session`:** score | (6,014), (∞), (841) | (**4,974**), 533, 430 | the bare score + 10 |
| Mean wait | (108), (735), (81) | (66.7), 39.7, 39.0 | |
| Against the bare container's | (1.18), (8.01), (0.88) | (0.75), 0.45, 0.44 | 0.18 |
| Slower of the two failovers | 1,741, 1,931, 1,710 | 1,189, 1,000, 997 | about 2,080 |
| Longest stop for a move | 296, 334, 224 | 206, 360, 283 | 500 |
| Unanswered | 54, 3,076, 29 | **77,** 8, 0 | |
| The generator's p99 lateness | 5.23, 71.5, 2.47 | 9.54, 1.71, 1.61 | 2 |
| **`linearizable`:** score | (2,594), (1,231), (1,040) | (509), 567, 438 | the bare score + 10 |
| Mean wait | (195), (169), (163) | (117.6), 115.2, 118.3 | |
| Against the bare container's | (2.12), (1.85), (1.77) | (1.32), 1.29, 1.33 | 0.55 |
| Slower of the two failovers | 2,125, 1,754, 2,073 | 1,014, 1,139, 1,001 | about 2,080 |
| Longest stop for a move | 513, 376, 375 | 315, 386, 291 | 500 |
| Unanswered | 34, 19, 24 | 4, 0, 3 | |
| The generator's p99 lateness | 4.42, 11.5, 2.61 | 2.62, 1.97, 1.76 | 2 |
| **Bare:** score | (235), (276), (292) | 34, 32, 33 | |
| Mean wait | (92.1), (91.7), (91.8) | 89.1, 89.0, 88.8 | |
| The generator's p99 lateness | 5.66, 5.50, 6.38 | 1.06, 0.93, 0.87 | 2 |
| **In all three:** CPU seconds, with the generator's | 4,015, 3,890, 3,808 | 3,404, 3,344, 3,264 | |
| The host withheld the processors, in s | **352, 487,** 8 | **291,** 61, 8 | |

Only the third runs had an equally quiet host. There the new score is about half the baseline's at both levels, and the mean is 52% and 27% lower.
Some of that may be the benchmark's, since the bare container's own score differs ninefold between the two. No move failed an attempt.

- **In the new commit's noisy run, 33 requests at `session` had no answer that no fault explains,** and Europe's writes had a p99 of 5 s. The cause was not looked for.
- **At `linearizable` this commit's mean is 115 to 118 ms, where 119d1519 had 105 to 113** on another machine. Network time was 73 to 77 ms against 72, so the plan differed too. The two were not run in turn.

## The peak at 8 GiB

`-bench 'Peak$' -state-mib 8192 -length 12s`, at `session`, just after the import. The new commit is 3d7cef47.
0.4.0's first run had a noisy host, and was stopped after 220 s with no figures. **All five others are void.**

| | 0.4.0 (d08790f1) | New | Target |
|---|---|---|---|
| A write's median excess | –, 14.3, 12.4 | 8.1, 9.6, 8.2 | 4 |
| Its p99 | –, 90, 124 | 71, **165,** 80 | the next row + 10 |
| The bare app's p99 | –, 5.4, 5.4 | 4.7, 5.7, 5.4 | |
| A read's median wait | –, 1.6, 1.6 | 1.5, 1.4, 1.5 | 1.2 |
| Its p99 | –, 10.4, 10.4 | 9.6, **17.5,** 8.7 | 5 |
| Cuts a second | –, 240, 243 | 502, 514, 509 | |
| CPU for each request, in µs: the app | –, 422, 411 | 411, 395, 412 | |
| The primary's node | –, 576, 562 | 544, 526, 552 | |
| With its flusher, as a multiple of the app's | –, 1.44, 1.44 | 1.34, 1.35, 1.36 | 0.7 |
| The nearest backup's node | –, 124, 122 | 129, 105, 107 | half |
| Bytes to it, as one part in | –, 54.1, 54.1 | 52.3, 53.0, 53.4 | 40 |
| The generator's p99 lateness | –, 2.8, 3.4 | 4.8, 4.6, 2.7 | 2 |
| The deploy, in s | 115, 116, 112 | 110, 111, 115 | |
| The host withheld the processors, in s, here and in the next section | **311,** 19, 16 | 12, **75,** 13 | |

Only the target for bytes is met, and those five broke no promise. **A write's p99 is five to ten times [what it is at 1 GiB](speed-beside-0.4.0.md#capacity-and-peak-timed-again),** where it is 15 to 16 ms.
The cause was not looked for. The three nodes share one disk, which had just taken their copies. This benchmark has no `linearizable` and no archive, so neither was timed.

## 20,000 requests a second

`-bench 'HighRate$' -state-mib 1024 -length 8s`, straight after each run above. A fifth of the requests are writes, and ∞ means that over 1% had no answer.
The command was stopped after 180 s, so `session`, which comes last, has figures in only two runs. **Every replicated run is void.**

| | 0.4.0 | New |
|---|---|---|
| **Bare:** p99 excess of reads | ∞, 27, 37 | 37, 3,451, 21 |
| Of writes | ∞, 43, 37 | 57, ∞, 32 |
| The generator's p99 lateness | 8.8, 2.4, 2.9 | 2.2, 8.6, 1.9 |
| **`linearizable`:** median excess of reads | 76, 21, 25 | 25, 36, 36 |
| Of writes | 12,154, 6,612, 4,337 | 3,136, 4,382, 4,510 |
| p99 of either | ∞, ∞, ∞ | ∞, ∞, ∞ |
| The generator's p99 lateness | 14, 5, 11 | 13, 26, 21 |
| **`session`:** median excess of reads | | 13, 14, – |
| Of writes | | 3,231, 4,047, – |
| p99 of either | | ∞, ∞, – |
| The generator's p99 lateness | | 16, 17, – |

**The target is missed.** The bare app kept up in the four runs with a quiet host, and Driftwell in none. The load has about 3,900 writes a second,
and [the highest rate of writes](speed-beside-0.4.0.md#capacity-and-peak-timed-again) on such a machine is 3,000 to 3,500 with no reads at all. No run that ended reported a broken promise. No failover was made at this rate.

## 64 GB

It was not run, so [the one earlier run](large.md) stands. The deploys above took 14 s for each GiB, at which rate 60 GiB would take 14 minutes before any load.
