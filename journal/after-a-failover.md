# After a failover

## The problem

On [two whole days](where-the-time-goes.md#after-the-work-on-bad-seconds), the minute after the cut-off set the score. The planner began a useless copy on the only near voter, and the heir stayed on a host that withheld 20 to 26%.
It had also given up a working copy after the power loss, and had stopped at New York on its way from Tokyo to Paris. `test/placesim/outages_test.go` reproduces all four.

## An absent copy is waited for

**This wait was taken out again; 8d7ea4ad has it.** It failed two tests that demand a replacement within ten seconds, and neither the simulation nor [three real days](where-the-time-goes.md#after-the-work-on-failovers) showed a gain in waits.
The figures below, and those days, include it. The other two changes stay.

The planner cannot tell a cut-off from a loss. It began a replacement once doing without had cost the price of one copy, which took 3 or 4 s in the simulation. But such a replacement costs far more than that price.
A working copy must make way and later be made again. And the only machine left at that site is the witness for which every commit now waits.

While the region has another copy, all that a replacement saves is a short trip. So the absent copy is now waited for as long as a new one would take, and at most for the minute that a repair waits (`LostAfter`).
It then gives up its own place. A region's last copy is replaced as quickly as before, and repairs have not changed.

The price is a longer time in which the primary has its region's reads to itself, and no near copy to flee or fail over to.

## A strained heir hands back

Three things held the heir where it was.

- **A flight was priced as a detour and two moves:** 14 ms on every request, and then 1 s. A host that withholds 23% adds about 18 ms, so that never paid. A flight also needs a verdict against most of the node's peers.
- **The planner gives no weight to the primary's own strain.**
- **A failover within ten minutes of a move counts as a bounce,** and bounces at different sites added up. So New York was avoided for 30 s because Paris had lost power. A site where the primary has run for 30 s now begins at 15 s.

If a copy has come back and suits the clients to within 3 ms, there is no detour and no move back. The planner now goes there once the measured waits have paid for one move, if that host is at least twice as calm.
In the simulation an heir at 23% leaves 29 s after the fault, where it stayed for over five minutes. With that host stalled for 200 s, the reference day's p99 for writes went from 97 to 80 ms at `session`, and to 87 at `linearizable`, together with the next change.

**The same rule for every primary was tried, and not kept.** Moves rose from 24 to 29 and the p99 by 17% in `TestMeasuringNoisyHostsShortensWaitsWithoutThrash`. On 12 generated days it gained 2 ms on the fitted hosts and lost 10 on those with long spells.
A floor of 20% or twice the price did not change the signs. That agrees with [the last attempt](bad-seconds.md#the-cheaper-flight-was-taken-out). So only a copy that has been away qualifies, which allows one such move for each outage.

## No stop on the way

A forecast of 9% for Europe's hosts is enough to keep New York ahead for the 30 s that a site halfway must last. The simulated primary then stayed there for 30 to 37 s, and the real one for 41.
Such a site is now passed over if the trend of demand leads to a third region within a minute. The primary reaches Paris 34 to 56 s sooner, with one stop of writes in place of two.

## In the simulation

`go run ./test/cmd/placesim -days 50 -seed 60001 -main-job -noisy -faults`, with both levels together. Each cell has hosts with long spells, and then those of `-by-load`, which are fitted to real ones.
The last column has a move's backlog cut from 10 s to 2. **The simulation charges nothing for building a copy on a voter,** so it shows the cost of waiting and hardly any of the gain.

| | Mean, ms | Moves | Writes' p99, ms | With a backlog of 2 s |
|---|---|---|---|---|
| Before | 43.5 / 43.1 | 664 / 661 | 213 / 190 | 140 / 114 |
| Only waiting for an absent copy | 43.8 / 43.1 | 673 / 660 | 222 / 186 | 144 / 112 |
| Only handing back | 43.5 / 43.1 | 673 / 666 | 214 / 190 | 139 / 113 |
| Only no stop on the way | 43.4 / 43.1 | 660 / 658 | 212 / 190 | 140 / 114 |
| **Now** | 43.7 / 43.1 | 674 / 663 | 222 / 190 | 144 / 112 |

**On generated days the p99 is no better, and with long spells it is 4% worse.** On 25 days from seed 50001 it was 10% worse there (221 → 243 ms), and the same on the fitted hosts. What falls is the number of copies, by a fifth.

| On calm hosts | Before | Now |
|---|---|---|
| The reference day with its faults, at `session`: mean, and copies | 11.54 ms, 8 | 11.66 ms, 5 |
| 50 generated days with those faults | 15.69 ms, 386 | 15.73 ms, 310 |
| `make placesim-days`, which has no faults: median and worst, `linearizable` | 1.013, 1.186 | the same |
| `session` | 1.055, 1.475 | the same |

## On real processes

One run had five nodes on five cores, 256 MiB and a fifth of the peak's load. The primary was cut off for 20 s, and its heir was frozen for a quarter of the time from then on.
The former primary voted again 1 s after its return, and led 12 s after that. The writes' p99 was 258 ms in the five seconds around that move, and 76 and 47 ms in the next two such spans.
So small a copy is waited for only 14 s, so a replacement did begin on the near voter. The p99 rose from 50 to 313 ms as it began, but all nodes shared their cores.

Two days of 10 minutes followed, with twelve nodes on those five cores and a tenth of the load. **Their waits say nothing,** since the generator was over 95 ms late at p99. They show the steps.

| | `linearizable`, with leases and 256 MiB | `session`, with 1 GiB |
|---|---|---|
| Promises broken | 0 | 0 |
| Moves; copies begun | 3; 5 | 3; 6 |
| Copies begun or dropped in the cut-off | 0 | 0 |
| After the power loss, the lost copy makes way at | 63 s | 62 s |
| After the cut-off begins, its node votes again at | 20.2 s | 20.3 s |
| Writes resume after the power loss; the cut-off | 1.7 s; 2.0 s | 1.7 s; 1.3 s |

In so short a day the rule for swings can hold a replacement back further. The planner does not know of leases, and still charges a local read the trip to a voter. The day with leases showed no wrong step from that.
An earlier try at it, through the relay for single packets and beside simulations, overloaded those cores and left 29,279 requests unanswered.

## Not changed

- **The source of a copy** is the nearest backup, even if that is the near voter. On the simulated reference day it is so only at the start, when there is no other.
- **The start of the day.** Its far reads are 0.14% of a continent's in the simulation, and cannot set a p99.
- **A replacement for a copy that is really lost** is still built on the witness beside it, a minute later. The primary's neighbour would spare that voter, but a site has only one copy that counts, and a failover would still go far.
