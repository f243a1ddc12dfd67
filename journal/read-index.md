# Read index: linearizable reads at copies

Why it is linearizable is in the comment of `internal/readindex`. The routing is in `internal/gateway/indexed.go`.
The figures here are from when the primary answered under a lease. It [now asks a quorum](bugs/a-lease-outlasted-a-stopped-clock.md), which added that round trip to every row until [gateways came to ask](gateways-confirm.md).

## The problem

At `linearizable` every read ran on the primary's machine, and four fifths of the main job's requests are reads. At the peak an 8-core
primary had nothing to spare, so each disturbance lasted, while the backup beside it had a copy and nothing to do.

## Who asks

With G the gateway, C the copy and P the primary. The second was built, and the first only worked out on the reference network.

| | Round trips | Tokyo's client, Seoul's copy | Toronto's, New York's | Amsterdam's, Paris's |
|---|---|---|---|---|
| No copy, with the primary in Tokyo | G–P | 0 | 160 | 230 |
| The copy asks | G–C and C–P | 60 | 184 | 235 |
| **The gateway asks** | G–P and G–C | 30 | 174 | 240 |

The first column is the one that matters, since it is how a busy primary loses the reads of its own site. The gateway also knows both
distances, and the copy needs no new kind of read: it is asked for a version, as for a session's token. The price is that a copy
which refuses has cost the read a whole trip to the primary. So a copy is first tried with a duplicate that no client waits for, and is
dropped if it refuses more than one read in fifty.

Questions are sent at most every 2 ms, and do not wait for the last reply. One at a time would add half a round trip on average.

## When

A copy is used if it is at the gateway's site, or nearer than the time that requests have lately spent in the primary's queue. The gateway
sees that time in every answer, so the primary need not say that it is busy. Reads at the session levels count the queue in the same way.
The writes' queue was later [counted apart](overload.md#reads-that-starved-the-writes).
Snapshot readers are not used, since they cannot keep up with writes.

The planner is not told. A copy saves a linearizable read no network time, and the one that matters, in the busy region, is there already for failover.

## A trap

A backup can apply a committed entry before the primary does. If it shows that to one read, and the primary then names its own applied
version to the next, the second read sees less than the first. So the primary first waits until it has applied all that it has committed
(`Driver.AwaitApplied`), also for reads at its own reader. This was found by reading. Only the driver's test holds it.

## Results

`go test -tags seccomp ./bench -run - -bench 'BusyContinent$' -benchtime 1x -state-mib 256 -length 10s`: 6,000 requests/s, nine tenths of them from Tokyo and
Seoul, with the primary in Tokyo. One otherwise idle 32-core virtual machine; three runs each, alternately; medians, with ranges. Every answer passed the checker.

| | Without | With |
|---|---|---|
| Reads answered away from the primary | 0% | 50% |
| Cores on the primary's machine: node | 3.95 (3.93–4.16) | 3.57 (3.52–3.72) |
| its containers | 2.49 (2.38–2.52) | 1.77 (1.74–1.80) |
| Cores on Seoul's, in all | 1.61 | 2.84 |
| Reads' median excess, ms | 2.44 (2.09–2.81) | 3.06 (3.03–3.42) |
| their p99 | 9.1 (7.5–10.3) | 10.2 (9.0–11.1) |

In one run with it the generator was 2.05 ms late at p99, just over the limit. The median pays for the wait until the next question.

**The aim was that four fifths of all requests leave the primary, and two fifths do.** The rest of the reads enter at the primary's own site, or at one with
no copy. The primary had cores to spare here, so sending them to Seoul would only have added 30 ms to each.

## Can the tests fail?

With the lease's check taken out of the primary's reply, `TestAPausedLeaseholderNamesNoStaleVersionToACopy` got a stale answer in one run of two. In the other,
we suppose, the old primary had stepped down before the question reached it.
