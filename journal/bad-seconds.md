# The bad seconds of a day

The score is the worst of six p99s, so each continent may have one slow write or read in a hundred. On the reference day that is 5,700 writes and 23,000 reads: five seconds of its peak.
This page is about what spends that allowance, apart from the steady excess.

## A day on one machine

A day of 6 minutes at `session`, at 281a6441, with 1 GiB and the full load on 32 cores, had a mean of 27.1 ms and a score of 112 ms. The generator was 1.4 ms late at p99. The faults came 0.6 s late,
behind the questions that precede them. Those are now asked beforehand.

| The slowest 1% were due, in % | In the first 36 s | In a minute after a fault | Around a move | Otherwise |
|---|---|---|---|---|
| Reads | 45 | 42 | 1 | 12 |
| Writes | 41 | 28 | 27 | 4 |

America had one copy when its primary was cut off, so 74,000 reads crossed the ocean. **The first guess was that a dead copy had kept its place among the five. It was wrong:** a lost copy is the first to go in any exchange.
A day of 6 minutes is a swing of 2 minutes, for which the job allows one copy in ten minutes. So it says little about a longer day.

`go run ./test/cmd/placesim -faults -main-job -days 200 -seed 70001` now strikes the two faults and counts far reads. It gives that day the same moves and copies, and a network time of 20.2 ms against the real 20.3.
Each cell has the planner before and after. The simulation has none of the real gains in the next section but the planner's own.

| Simulated | Mean network time, ms | Far reads on the worst continent |
|---|---|---|
| The reference day in 6 minutes, 1 GiB | 20.2 → 19.6 | 14.7 → 2.4% |
| in 10 minutes, 1 GiB | 12.6 → 12.6 | 0.26 → 0.23% |
| in 30 minutes, 8 GiB | 11.6 → 11.5 | 0.15 → 0.14% |
| 200 generated days | 15.3 → 15.2 | over 1% on 107 → 104 days, and on 12 → 11 without the first minute |

**On the reference day placement leaves 4.4 ms of the mean's target to all else, and far reads do not set the score. On half of the generated days they do,** because the day begins with a crowd on a continent that has no copy.
The allowance then lasts about 6 s.

## The first seconds of a crowd

The limit is a report, a permit, and the link's time for the blocks that reads need: about 2 s at 1 GiB, and 5 s at 8. One run on crowded cores, across 230 ms, spent them so:

| Until | s | Now |
|---|---|---|
| The copy is planned | 2.9 | At a crowd's first report, and not after 2 s. That run already had this change. The next region's copy follows within 0.5 s, and not 2.3. |
| The new member knows its source | 3.8 | The partial copy begins here, if the planner asked for the copy. |
| It has the image, and the full copy's manifest | 6.1 | These come meanwhile. |
| The partial copy has its own manifest, and the likely blocks | 8.8 | |
| It has caught up, and its reader has started | 10.3 | The two go side by side. |

A region that loses its only copy is also no longer held to the rule for swings. That alone takes the short day from 14.7% to 2.4% of far reads.

## One machine that is stalled

On shared hosts, [three quarters of the slowest requests](where-the-time-goes.md#what-stands-in-the-way) met a starved gateway, voter or primary.

| Starved | Remedy | Not chosen |
|---|---|---|
| A gateway | It fails its health check while it holds a neighbour's promise, of 750 ms, to pass its own (`limp/cover.go`). | Each node comparing the figures that both have told. Those are a second old, so both could fail at once, and they do not show whether a load balancer uses the neighbour. |
| The near voter | It lends its vote after two seconds at 40%, where it needed 50% over ten. A busy service's copy is built on its neighbour. | Five voters at three sites, for [the same reasons as before](noisy-hosts.md#either-machine-of-the-near-site). |
| A copy | Other gateways count its stalls as distance. | |
| The primary | The same, twice over. | A flight that is priced by the planner's detour and by what this service's moves have cost. It was built, and [taken out](#the-cheaper-flight-was-taken-out). |

281a6441 and "placement: go to a site between two busy ones only if it stays best" ran in turn, three times each. The later program has the cheaper flight, and other changes that lower the steady excess.
Four clusters ran side by side, each on 8 cores of a machine that ran nothing else. Its host withheld 54, 211 and 109 s from the old runs, and 567, 49 and 26 s from the new.

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -state-mib 700 -load 0.3 -bench 'Stalls$' -length 36s
go test -tags seccomp ./bench -run '^$' -benchtime 1x -state-mib 700 -load 0.3 -bench 'NearReads$' -length 14s
```

| p99 excess in ms, with a machine stalled for 45% of 36 s | Before | Now |
|---|---|---|
| **A gateway:** reads, over the whole spell | 61, 60, 63 | 56, 9, 8 |
| Writes | 254, 78, 198 | 81, 34, 89 |
| Reads, in its second half | 60, 59, 62 | 6, 6, 5 |
| Writes | 67, 86, 71 | 16, 19, 17 |
| **The near voter:** reads, over the whole spell | 60, 60, 62 | 62, 31, 36 |
| Writes | 259, 91, 225 | 119, 69, 117 |
| Writes, in its second half | 117, 97, 106 | 46, 46, 60 |
| Its vote is gone after, s | 13, 34, 15 | 11, 2.7, 3.3 |
| **The primary:** reads, over the whole spell | 64, 64, 70 | 39, 45, 34 |
| Writes | 293, 121, 260 | 112, 100, 149 |
| It leaves after, s | 9, 16, 31 | 21, 18, 15 |
| **A crowd:** its partial copy opens after, s | 9.4, 9.4, 8.6 | 6.5, 6.8, 6.8 |
| 80% of its reads are near from second | 10, 10, 9 | 7, 7, 7 |

- **The flight came no sooner,** against a guess of 7 s. Most of a request's wait for a frozen machine is before it arrives, where the primary cannot count it. The old flights came when the probes happened to say 50%.
- With a stalled voter, writes stay slower than with a stalled gateway even after the vote has gone. That was not traced.
- The stalls are the freezer's, of 45 ms each. None of this has run on real shared hosts, or at 8 GiB.

### Each rule by itself, in the simulation

`go run ./test/cmd/placesim -noisy -faults -main-job -days 30`, at `session`. Each cell has hosts with long spells, and then those of `-by-load`, which are fitted to real ones. It has no gateways.

| | Mean, ms | Starved voter, % | Starved primary, % | Writes' p99, ms | Moves | Votes passed |
|---|---|---|---|---|---|---|
| Lending at 50% over ten seconds | 18.3 / 17.9 | 11.0 / 6.8 | 7.8 / 3.1 | 206 / 166 | 183 / 180 | 560 / 484 |
| **Now:** at 40% over two | 18.3 / 17.8 | 7.6 / 3.5 | 7.8 / 2.9 | 206 / 151 | 185 / 177 | 639 / 633 |
| At 30% | 18.3 / 17.8 | 6.3 / 2.5 | 7.6 / 3.0 | 207 / 152 | 188 / 178 | 675 / 693 |
| At 20% | 18.3 / 17.8 | 6.1 / 1.9 | 7.6 / 3.1 | 207 / 151 | 190 / 177 | 699 / 716 |
| At 40%, and the planner's price for every flight | 18.1 / 17.9 | 8.9 / 3.6 | 4.1 / 2.6 | 205 / 179 | 221 / 211 | 675 / 657 |
| That price only from 40% | 18.2 / 17.9 | 7.6 / 3.3 | 5.7 / 2.7 | 201 / 168 | 201 / 194 | 655 / 650 |

A move to a region with under a quarter of the requests must now have been best for 30 s. On 24 such days that saved 3 to 6% of the moves, and the mean was the same.

### The cheaper flight was taken out

The simulation charges each move a backlog of 10 s, which was fitted to older code on shared hosts. The day above, on a calm host, shows about one. So a review played new days with both backlogs (`backlogOf`).
The command is the one above, with `-seed 424200` or `515100`. Each cell has the writes' p99 in ms, without the cheaper flight from 40% and with it.

| Hosts, seed and level | Backlog of 10 s | Of 2 s | Moves, at 10 s |
|---|---|---|---|
| Fitted, 424200, `session` | 165 → 166 | 101 → 89 | 175 → 180 |
| `linearizable` | 184 → 185 | 101 → 89 | 196 → 206 |
| Fitted, 515100, `session` | 166 → 173 | 104 → 93 | 175 → 184 |
| `linearizable` | 159 → 171 | 94 → 92 | 187 → 200 |
| Long spells, 424200, `session` | 215 → 249 | 149 → 145 | 173 → 202 |
| `linearizable` | 244 → 272 | 168 → 159 | 216 → 237 |

**The sign depends wholly on the backlog.** The only flights that were timed on shared hosts [left up to 15 s of it](open.md), and on real processes the cheaper flight came no sooner. So no gain has been shown, and a primary again sits out a burst of 45%.
If a flight from a stalled host proves to leave 2 s, bring back "mover: price a flight by the planner's detour and the last move's cost" and "mover: use the planner's price for a flight only under a heavy strain".

## A move that nobody ordered

Such a move held every write for as long as a slow one ran, and broke off downloads. It now waits with the gate open for a gap, and holds writes for a second at most, three times at most.

- **A long poll that is a read counts only once it is 15 s old.** A younger one runs again in full at the next primary. To count them all would keep a service with one polling dashboard from ever moving.
  To give an old one its whole time again would break the bound on every request's wait.
- The price is that a service with no gaps, such as one with endless downloads, moves only when it is told to.
- Letting the old container finish its reads after the handover would need no gap. It was not built.

## What stands in the way

1. **The steady excess.** At its peaks the day's writes had a p99 of 24 to 30 ms with nothing amiss, against a target of about 15.
2. **A starved primary,** for 15 s or more at 45%, and for longer under 40%. Its site's other machine has no copy, and the budget has no room for one.
3. **The day's first two seconds,** whose p99s were 295 and 183 ms, with cold readers and a cold mount at the peak. They were not traced further.
4. **A crowd's first 7 s,** and probably over 10 at 8 GiB. A permit takes three trips to the catalog.
5. Limping has more code than before, and not less. Nothing here replaced a mechanism.
