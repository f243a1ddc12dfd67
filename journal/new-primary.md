# What a new primary needs to serve at once

**The problem.** In a day on twelve machines, two of four planned moves overloaded the new primary for 20 to 35 s. One target was sending a copy, and the
other's host was withholding a third of its processors. In a later trial a target that lagged in applying took 2.9 s from its election to its start.

## A sound target is not the trouble

`make bench-failover BENCHFLAGS='-state-mib 2048 -failovers 1 -length 5s'`, before the changes below: 6,000 requests/s from impatient clients, 8 cores for each copy
on a quiet machine, 10 ms between sites. Three runs had `-move-level linearizable`, and two `session`.

| | Handover | Failover |
|---|---|---|
| Writes stop, ms | 166, 114, 147; 112, 94 | 446, 460, 471; 626, 416 |
| The target for that | 70 | 700 |
| Waits are normal, ms after the stop | 84, 136, 103; 138, 0 | 1,304, 1,040, 1,029; 874, 1,334 |

**Wrong guess: the cold reader.** It restarts on a new mount at each change, and yet the reads' p99 was at most 88 ms in the second quarter of a second. So it is not warmed. That was not measured at 8 GiB.

**The handover misses its target between near sites.** By its events at a tenth of the load, 40 to 48 ms go on the drain, the app's orderly stop and that cut's commit,
9 on the offer, 3 to 7 on the promotion, and 29 to 34 on the app's start. The first write then takes 25. Most of that is the app's own.

## The first seconds after an import

**Open.** A day that begins at its peak [is overloaded for 20 s](main-job.md#the-reference-day-at-linearizable-with-the-write-log-on). The primary's mount was
blamed, but it is warm. It fills at about 1.4 s for each GiB, and the deploy waits far longer than that for its first copy. At 3 GiB and a third of the
peak's load, the primary's mount had no miss in the first 2 s, and the reader's had 2,778.

The reader starts only at the first read. For 200 ms all reads then run in the primary's container and wait for commits, and after that they meet a cold mount.
At 2 GiB and the full peak on a quiet machine, the first second's p99 was 270 to 460 ms in four runs. In the other two over 1% of its requests
got no answer, probably because the generator had reached its bound on requests in flight. All six were normal within 4 s. That does not explain 20 s at 8 GiB, where
the primary was also sending two copies. To try: start the reader with the primary, and fill its mount.

## What a handover now waits for

Each rule has a test, and none has been measured under load.

| The target | The rule | Rejected |
|---|---|---|
| has not applied its log | It must have applied all that was committed 150 ms before it was asked. | A number of entries: cuts grow rarer and larger under load. What followers report unasked: that comes only with pings, which back off. |
| is a copy's source | The handover waits if that copy is in its last quarter, or has no other source. | Always changing the source: the receiver then reads all that it has again. |
| is short of processors | The planner waits, unless the primary's own node has no more. | The load average, which it used before. That knows nothing of time that a host withholds. |

The planner's move is abandoned after 30 s of the first two. A node that cannot keep up as a replica would do worse as the primary.

They do not delay a sound target. With `-state-mib 1024 -length 4s -move-level linearizable`, three runs of each in turn, the handover began 150 to 177 ms after the
command both before and after. Other changes lie between the two, and the host was noisier in the runs before, so the table credits nothing.

| | Before | After |
|---|---|---|
| Handover: writes stop, ms | 99, 156, 169 | 143, 127, 117 |
| Waits are normal, ms after that | 151, 1,094, 331 | 107, 123, 133 |
| Refused | 0 | 0 |
| Failover: writes stop, ms | 659, 742, 696 | 674, 638, **731** |
| Waits are normal, ms after that | 1,841, overloaded beforehand, 2,054 | 1,576, 1,862, 1,519 |

These elections came after the whole peer timeout, probably because the nodes were too young for their links to count as steady.

## The price of a restart

A move's cost was known only afterwards, only for a busy service, and was capped at 2 s for each request a second. So one visitor could restart an app that takes 30 s.
The price now has a floor, from the app's measured stop and start.

A price alone only delays such a move, since any steady gain pays in the end. But the gain, in seconds of waiting each second, is the mean number of clients
that are waiting because of the distance. So "more than one visitor" is "a gain above 1", and needs no count of clients.

On seeds that had not been used (`SIMFLAGS='-days 100 -seed 77001'`, and `'-only swing -services 500 -seed 771'`), before and after these changes and those for
[near voters](bugs/a-move-left-the-primary-without-a-near-voter.md) and [swings](bugs/the-planner-forgot-a-swing-that-went-on.md). The simulation now also charges reads for the quorum.

| | `linearizable` | `session` |
|---|---|---|
| Mean wait against the best plan's, median day | 1.011 → 1.011 | 1.061 → 1.061 |
| The worst day | 1.242 → 1.198 | 2.037 → 2.037 |
| Moves in all | 1,500 → 1,458 | 1,386 → 1,386 |
| Swings of 2 minutes: mean wait against the best fixed placement's | 0.44 → 0.46 | 0.56 → 0.56 |
| The most copies that any service began in 10 minutes | **1 → 2** | **1 → 2** |

The last row is over the limit. The three services whose steps were read had 6 to 10 requests a second, and began their extra copy at the first swing, before they could see it.
[That miss was known](open.md) from other seeds.
