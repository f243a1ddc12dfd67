# When a primary flees

## The problem

On [a whole day on shared machines](main-job.md#after-cheaper-deltas-and-the-rules-for-noisy-hosts), the [remedies for noisy hosts](noisy-hosts.md) set the score.
The primary fled five times, at a strain of 20 to 38%. A failover crossed an ocean, because the near copy had lent its vote.
Both rules rested on a delay that had been fitted to two points, from slower code.

## What staying costs

The day has 180 stretches of 10 s, each with the clients' waits and every machine's `vmstat`. These are the 159 away from moves, faults and one stall of a disk.
The mean is the writes' time in the queue, in the app and in the commit, less the round trip to the near voter.

| Stolen from the primary, % | 0–3 | 3–6 | 6–10 | 10–15 | 15–20 | 20–25 | 39 |
|---|---|---|---|---|---|---|---|
| Stretches | 83 | 35 | 18 | 9 | 9 | 4 | 1 |
| Mean, ms | 7 | 9 | 11 | 13 | 17 | 16 | 65 |
| Writes' p99 excess, ms | 35 | 42 | 50 | 53 | 85 | 151 | 210 |
| What `PrimaryDelay` expected to be added, ms | 2 | 6 | 12 | 22 | 31 | 45 | 102 |

By least squares on 149 of them, a primary adds 47 ms × s/(1−s)² to the mean at the peak, and less in proportion to the load. It adds 7.5 times as much to the p99.
A voter adds 13 ms × s/(1−s). The fit explains 58% of the mean's variance, and 38% of the p99's. Above 25% it rests on one stretch for a primary, and two for a voter.

**So the estimates were two to four times too high,** and no primary's host added as much to the mean as an ocean does.

## What a move costs

| Move | Requests/s | Writes' p99 in its stretch, ms | Mean added × its length, s |
|---|---|---|---|
| Four planned, and one flight | 3,300 to 3,500 | 109 to 521 | up to 0.2 |
| Two planned, and two flights | 5,400 to 5,800 | 136 to 590 | 0.1 to 0.6 |
| The flight at 1,254 s | 5,650 | 1,478 | 0.8 |
| The flight at 15 s | 5,750 | 4,671 | 3.7 |

The last column leaves out waits at gateways, and includes what the hosts added meanwhile. The first flight is not explained: its refuge lost only 16 and 9% in those 20 s, and had been copied just before the load began.
Four flights of five were undone, so a flight is priced as two moves at the peak: 1 s for each request a second.

## What lending gained

Votes were lent 14 times, for 686 s of 1,800. The table has the commit's mean beyond its round trip, in ms, and the number of stretches.

| Stolen from the near copy, % | 0–5 | 10–15 | 15–20 | 20–30 | 30–40 | over 40 |
|---|---|---|---|---|---|---|
| It votes | 6.2 (53) | 6.9 (10) | 7.2 (6) | 8.9 (4) | 12.6 (2) | |
| It has lent its vote | 5.1 (4) | 7.7 (6) | 5.6 (3) | 5.7 (16) | 7.5 (12) | 5.8 (15) |

By the fit, lending saved about 5 ms a commit while it lasted. At 50% it saves 13 ms, which is a whole round trip to a near site.

## The design

- **A primary measures.** Its `limp.Toll` adds up what requests wait for their turn, and writes for their commit beyond the round trip. It flees once that exceeds what they would have waited at the refuge
  by the price of a flight, as in the ski rental problem. Gateways' reports would see more, but services with manual placement send none.
- **The old estimate is now a ceiling** on what is blamed on the host, so that an overload under mild strain moves nothing. It also still counts against a refuge or a move's target, where too much is the safer error.
- **A node that is strained for half of the time needs no proof.** Requests then wait where the primary cannot count them, and a service with only TCP ports has none to count.
  A limping node's strain is the worse of its last 5 and 10 s, so that severe trouble counts as soon as it brings a verdict.
- **Only such a node lends its vote,** until its strain is under 30%.

By the day's means over 10 s, none of the five flights would have been made, and votes would have been lent three times, for 120 s. The near copy would have voted at the cut-off,
though narrowly, since it had lost up to 45%. Nodes go by single seconds, which were not recorded, and so may act more often.

## The simulation

`go run ./test/cmd/placesim -noisy -main-job -days 25 -seed 50001` now has these costs, and prints the mean of the days' p99s. It charges no move as much as the flight at 15 s.
Each cell has hosts with long spells of up to 55%, and then those of `-by-load`, which are fitted to real ones. Both levels of reads are taken together.

| | Mean, ms | Writes' p99, ms | Moves | Votes passed |
|---|---|---|---|---|
| Nodes measure nothing | 44.6 / 43.6 | 285 / 231 | 289 / 289 | 521 / 521 |
| Before | 43.7 / 41.9 | 267 / 169 | 485 / 404 | 1,305 / 1,442 |
| Only the rule for flights | 43.4 / 41.9 | 235 / 168 | 355 / 322 | 1,147 / 1,310 |
| Only the rule for votes | 44.0 / 42.3 | 267 / 181 | 500 / 427 | 871 / 591 |
| Both | 43.6 / 42.2 | 235 / 170 | 354 / 320 | 844 / 598 |
| **Now:** a flight without proof must also promise three times its round trip | 43.7 / 42.1 | 242 / 172 | 347 / 309 | 829 / 574 |
| at half the price | 43.7 / 42.1 | 252 / 172 | 367 / 310 | 837 / 570 |
| at twice the price | 43.6 / 42.1 | 243 / 172 | 344 / 309 | 829 / 574 |

**A quarter of the moves go, and a third to over half of the votes. On the realistic hosts, the simulated p99 does not improve.** Twice as many writes meet a starved primary, which offsets the moves that are saved.
The gain is in the rare flight that goes very badly, which the simulation lacks. The price hardly matters, since most of the remaining flights are from crippled nodes.
The factor of three gains nothing here. It is kept because the estimate is known to be about that much too high, and a strain of 50% would otherwise cross an ocean to save 94 ms.

None of this has run on real hosts.

## Four voters after a move

The planned move at 308 s, from Tokyo to Paris, had a p99 of 521 ms. The sites are 225 ms apart, so the stop and the second trip account for much of that.
But the new primary also promoted New York at once, in place of Tokyo, and demoted Tokyo only 0.9 s later. Four voters need three for a quorum, so every commit crossed an ocean meanwhile.
Two other moves had such a gap of 0.6 and 0.7 s, where an exchange at other times took 0.1 s.
The likely cause is that no vote can be taken until the catalog has recorded the near voter. An optional exchange of far voters now waits for that record. The gain has not been measured.
