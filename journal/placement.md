# Placement

The rules are in `internal/control/placement`, what users see in [the manual](../docs/reference/placement.md), and the main job's figures in [baseline.md](baseline.md).

## The problem

The first planner (ee1446f) was near the ideal on the reference day, and poor on others. On one unseen day it left a continent without a copy
for five minutes, because it had taken a steady rise for a swing. Four of its six moves promised 3 ms or less, and one of those held writes
up for 15 s. Under a flash crowd it moved the primary 20 ms to a cold neighbour while the crowd's own copy was on its way. At light load it never gave the third continent a copy.

## Judging on many days

`test/days` draws a day from a seed: six to nine sites on three continents, any starting site and hour, 7 minutes to 24 hours, daylight or
plateaus or irregular swings, crowds on a third of them, 100 to 6,000 requests/s, 3% to 80% writes, 256 MiB to 16 GiB, and moves that stall for 0.15 to
1.5 s. As in the main job, no continent is ever silent. The measured round trips between 70 cities (WonderProxy's, of July 2020) have no known
licence, so they are not in the repository. `-data DIR` reads them, and without it the sites are invented.

The yardstick is a lower bound on the best plan with hindsight, found by dynamic programming. That plan starts with the same two copies, waits as long
for each new one, keeps to five and pays for its moves, but needs no permits. A first bound let it exchange copies at once. The present one, with one set of
copies for each stretch of a copy's length, is tighter, and changed the figures by about 1%. Only network time counts, and a planned move takes effect at once.

The planner was developed on seeds 1 to 800. Each cell is median / nine in ten / worst, of 200 other days (`make placesim-days SIMFLAGS='-seed 40001'`).
The targets are 1.15× in the median and 1.4× at worst. The last two columns are before and after [the changes to exchanges](#exchanging-copies).

| Sites | Level | ee1446f, from seed 20001 | c64ca71, the same | c64ca71, from seed 40001 | Now, the same |
|---|---|---|---|---|---|
| Measured | linearizable | 1.04 / 1.26 / 2.20 | 1.01 / 1.07 / 1.18 | 1.01 / 1.07 / 1.25 | 1.01 / 1.07 / 1.17 |
| | session | 1.10 / 1.61 / 6.54 | 1.06 / 1.26 / 1.73 | 1.06 / 1.26 / 2.30 | 1.06 / 1.22 / **1.75** |
| Invented | linearizable | 1.04 / 1.36 / 3.07 | 1.01 / 1.06 / 1.27 | 1.01 / 1.07 / 1.18 | 1.01 / 1.07 / 1.17 |
| | session | 1.10 / 1.49 / 4.88 | 1.06 / 1.22 / 1.43 | 1.06 / 1.26 / 2.11 | 1.06 / 1.24 / **1.78** |
| The main job's, with its load and state | linearizable | 1.06 / 1.35 / 1.92 | 1.02 / 1.06 / 1.12 | 1.02 / 1.06 / 1.16 | 1.02 / 1.06 / 1.12 |
| | session | 1.08 / 1.20 / 1.43 | 1.06 / 1.11 / 1.41 | 1.06 / 1.12 / 1.27 | 1.06 / 1.12 / 1.24 |

**The worst day at session level misses its target.** Of 600 development days, 12 are over 1.4×, and the worst is at 2.2×. Nearly all have under 10% writes, so that
the best plan waits only 3 to 10 ms, and more busy sites than the five copies can cover. Hindsight knows which of them is next. The planner guesses, and after a wrong guess
the rule for swings holds its next copy back for 150 s or more. Without that rule the hardest days gained 0.025, and the worst was still at 1.8×.
On 200 more unseen days the same planner's worst was 2.01×, and so was that of [the best other design](#the-worst-days).

On the reference day the simulated means are 0.445× and 0.145× the bare app's (they were 0.467× and 0.151×), with three moves and four copies.
Both overseas copies begin within 4 s at both levels, and each peak has its second copy more than two minutes beforehand.

## What changed, and why

**Any region with users may be the next busy one.** One term in a copy's value treats a share of all requests as if they came from the quiet
regions. It replaced a separate threshold for a region's first copy, and a second wish that let two regions earn together. A copy now begins when it has saved a fiftieth
of its price, since one that is kept goes on paying. The cost is more copies: see the fleet below.

**A move's price is measured at the gateways,** as all the waiting beyond the usual in the next 30 s. Timing the handover at the primary would have been simpler,
but misses the backlog and the readers' restart, which were most of the cost.

**One rule paces copies,** in place of four: one in 10 minutes from when the centre of demand shifts until it has been still for 150 s.
So no earlier swing can hold up a copy for longer than that.

**Permits go by gain.** The catalog remembers only those that are next in line, so the line is as short as the permits are few.

## What was tried

Each figure is the mean ratio over those 380 days at session level, where the planner was then at 1.139.

| | Result |
|---|---|
| Halving or doubling the weights of the quiet regions, of failover, and of the three demands | Within 0.02 of each other. The constants are not what limits it. |
| No pacing of copies at all | 0.006 better, and the worst day no better. |
| Moves for 2 ms of the mean, or 10 ms a write | 0.002 better, with 2% more moves. Not taken, since moves make the worst waits. |
| Weighing the long average by how long spells have lasted, against a copy's time | No gain, and 7% fewer copies. Dropped. |
| A centre that shifts at 1.25 times the distance, not 1.5 | Sees more swings within a continent (4 services over the limit, not 10), but the worst day went from 2.1× to 3.3×. |
| A region's first copy always before another's second | Worse (1.150, and a third more copies): the copy that had just made way came straight back. It now goes first only if it has been wished for as long. For the mean that makes no difference; it is kept for the p99 of a quiet continent's reads. |

Wrong guesses, which the simulator or a cluster corrected:

- I took the worst linearizable days (1.9×) for slow reactions. They were regret feeding itself: a move through a site halfway was regretted, the longer window then made
  every shift pass through that site, and each such move was regretted again. Now the primary does not go where demand is only passing, and one regret is forgiven. Those days fell to under 1.3×.
- Valuing the primary's place on average demand made copies halfway across the world, where the primary never goes.
- On real processes, the planner dropped a continent's only working copy just after its neighbour lost power, since it still counted the dead one.
- A node that declined members by silence cost each deploy a minute, which is how long a new copy is waited for. It now says so when asked.

## Exchanging copies

The table above left out days of over 90 minutes, and so missed the commonest bad day: hours of swings, in which the planner exchanged one copy for another
at every spell, just in time for the spell to end. It began 156 copies on one such day. Three changes took the days over 1.4× from 28 of 600 to 12, the mean ratio from 1.113 to 1.098,
and the copies from 7,431 to 5,743.

- **The present counts only as far as it is likely to last.** The planner keeps an average of how long the centre stays in one place. Against a copy's time, that
  says how much of a copy's value is taken from the long average. This is the idea that gained nothing on the short days above.
- **An exchange is charged for the time with neither copy.** It was charged as if the new one were already there, so a crowd could lose its only copy in order to get a nearer one.
  The charge replaces a surcharge on the price, and each site is now weighed with the copy that would go for it.
- **A region's first copy may be the third to leave a site.** Three permits for every copy was simpler and 0.006 better on the harder days. It was not taken, since it would also change how repairs
  share a site, and a real machine that sends two copies is already near its limit.

Other weights, horizons from 1 to 10 minutes, and an hour's average in place of 17 minutes' all gave means within 0.02 of each other on the hard days. They moved the worst day
between 1.7× and 3.3× with no pattern, so none was chosen for its worst day.

## The worst days

Several more designs were tried against the worst days at session level. **None was better overall, so the planner is unchanged.**
They are in 1b9cba6, each behind a variable in the environment, and were removed in eae2bec. Sites are the measured ones unless it says otherwise.

Seventeen of the worst days among seeds 1 to 1,600 were read step by step (`-days 1 -seed N -story`). They have four causes.

| Cause | Seeds | As it is | With no pacing of copies |
|---|---|---|---|
| Demand shifts just after a copy was begun, so the copy that it needs waits 150 s. | 942, 928, 1164, 511 | 3.88, 3.28, 2.06, 1.84 | 2.30, 1.61, 1.37, 1.40 |
| In hours of irregular swings, pacing makes each exchange come late in its spell. | 455, 18 | 2.24, 1.55 | 1.58, 1.28 |
| Such swings are about as short as a copy takes. Following them and ignoring them are equally poor. | 437, 1322 | 1.78, 1.74 | 1.78, 1.68 |
| Demand comes within seconds to a site without a copy, and a copy takes 3 minutes or more. | 1300, 1048 | 1.97, 1.84 | 1.97, 1.84 |

The first two are the price of the target for swings. Until a spell has outlasted 2 minutes, the planner cannot tell it from a 2-minute swing.

The designs were compared on the 1,500 days from seed 5001, at session level. The number of moves varied by under 0.5%. The last column counts the services, of 600 active ones,
that begin more than one copy in 10 minutes under 2-minute swings (`-services 2000 -only 'swing of 2m' -story`).

| Design | Variables | Median | Worst | Days over 1.4× | Copies | Services over the limit |
|---|---|---|---|---|---|---|
| The planner as it is | | 1.061 | 2.21 | 32 | 15,635 | 6 |
| No pacing | `PACE=0` | 1.061 | 1.69 | 16 | 18,337 | 529 |
| A budget in place of pacing: after a copy, the next must first have saved 10 s of the service's whole expected waiting, which falls to nothing in 10 minutes | `PACE=0 BUDGET=10` | 1.063 | 1.71 | 31 | 16,509 | 533 |
| The same with 40 s | `PACE=0 BUDGET=40` | 1.067 | 2.37 | 48 | 13,821 | 529 |
| Rent or buy for exchanges: one must first have saved 2 s of that waiting | `SKI=2` | 1.065 | 2.22 | 37 | 15,062 | 7 |
| A further copy in a region must save its whole price since the last copy | `FULL=1` | 1.062 | 2.30 | 36 | 15,100 | 6 |
| A crowd that adds to demand, and takes none from the old centre, is no shift | `LEFT=0.7` | 1.061 | 2.21 | 32 | 15,631 | 6 |
| A copy is valued over the 10 minutes for which it cannot be exchanged | `H=600` | 1.067 | 1.92 | 41 | 12,486 | 11 |
| Quiet regions count equally, and for more the longer a copy takes | `SUM=1 C=0.5 POW=1 TURN=0.15 TURN3=1 AGE=0` | 1.059 | 1.85 | 33 | 16,973 | 6 |
| No pacing for 5 minutes after a spell of 2.5 to 10 minutes, which shows that the swings are not all short | `IRR=300` | 1.061 | 1.70 | 21 | 17,793 | 7 |
| The same, only for a copy that saves a quarter of the expected wait | `IRR=300 BIG=0.25` | 1.061 | 1.68 | 24 | 16,291 | 7 |

The last came nearest to being kept. But when swings of 5 minutes turn into swings of 2, it takes 14 services over the limit, where the planner takes none (`test/cmd/trials/late` in that commit).
So it gives up part of one target, adds a rule, and still misses the other. After that decision, both were played once on 200 unseen days (`make placesim-days SIMFLAGS='-seed 50001'`).
Each cell is median / worst, days over 1.4×, moves and copies.

| Sites | Level | The planner | With the last design |
|---|---|---|---|
| Measured | linearizable | 1.011 / 1.26, 0, 4,394 and 1,962 | 1.011 / 1.26, 0, 4,396 and 2,049 |
| | session | 1.058 / **2.01**, 9, 3,988 and 2,070 | 1.058 / **2.01**, 7, 3,994 and 2,153 |
| Invented | linearizable | 1.011 / 1.26, 0, 4,228 and 1,924 | 1.011 / 1.26, 0, 4,228 and 2,037 |
| | session | 1.056 / **1.78**, 9, 4,023 and 2,309 | 1.055 / **1.78**, 7, 4,023 and 2,459 |

With either, the reference day's means are 0.445× and 0.145×, with three moves and four copies. On the reference network, 2-minute swings keep to one copy
in 10 minutes, and to at most 0.66× the best fixed placement's mean.

**How much is out of reach?** Little of it has been proved to be. Twins are days that are the same until their first crowd, and differ in where it comes, so any planner
without foresight meets them all with the same copies. With hindsight in all else, one of the 12 twins of day 1048 is at 1.45× or more, whichever copies those are (`test/cmd/trials/twins`).
So no planner can promise 1.4× on every day. But that is the only such day found in 4,000, of which those with a crowd, up to 20% writes and up to two hours were tried.
Weaker evidence says that the rest is hard: choosing the best of ten variants for each day afterwards, two of them without pacing, leaves 11 of the 37 bad days with up to 8% writes among seeds 1 to 1,600 over 1.4×, and the worst at 1.78×.

Wrong guesses:

- I expected a budget to do the work of the rule for swings. A swing's copies save as much as a crowd's, so neither price held them back, and the higher one already made the days worse.
- The weights for quiet regions took the days over 1.4× from 66 to 56 on the 760 days on which they were fitted, and gained nothing on others.
- 130 s looked long enough to tell a spell from a 2-minute swing. With those weights it took the services over the limit from 6 to 57.

## A simulated fleet

`make placesim SIMFLAGS='-data DIR -services 2000'`. Each cell is linearizable / session, and waits are mean ms.

| Demand | ee1446f | c64ca71 | Best fixed | Copies at ee1446f | At c64ca71 |
|---|---|---|---|---|---|
| Day of 30 minutes | 72.5 / 31.5 | 67.4 / 31.2 | 99.6 / 39.2 | 863 / 993 | 1,145 / 1,297 |
| Flash crowds | 32.9 / 18.9 | 31.7 / 18.7 | 50.6 / 17.4 | 710 / 752 | 1,068 / 1,056 |
| Swing of 2 minutes | 43.4 / 21.6 | 40.6 / 18.1 | 86.9 / 24.9 | 544 / 585 | 1,111 / 1,384 |
| Swing of 30 s | 109.3 / 31.6 | 64.7 / 23.3 | 86.9 / 24.9 | 288 / 483 | 999 / 1,227 |

Under 2-minute swings the waits are now 40.7 / 18.0 ms, and 6 of the 600 active services begin more than one copy in 10 minutes, one of them five. There
were 10, and at ee1446f none. Those 10 all sent under 100 requests/s: their swing is seen late, or stays within one continent and hardly moves the centre. On the reference network every swing of up to 2 minutes keeps to the limit.

## The first planner

This is its record, up to ee1446f. Its "heart" is now called the centre.

### Choices

**Rent or buy, with no model of the day.** A step is taken once what it would have saved exceeds its price. The
prices were chosen by reasoning and were not fitted. The same constants give these simulated means on the reference
network, with 8 GiB of state, network time only and no faults (`go test ./test/placesim -v -run ADay`):

| Length of the day | linearizable | session |
|---|---|---|
| 30 minutes | 0.467× the bare app's | 0.151× |
| 3 hours | 0.444× | 0.129× |
| 24 hours | 0.443× | 0.126× |

Two constants do come from the stated targets: a region counts as settled after 150 s because a 2-minute swing must
not look settled, and swinging demand gets one copy in 10 minutes.

**Copies are judged on a forecast.** 8 GiB takes about two minutes to cross an ocean, which is a fifth of a continent's
turn in a 30-minute day. The slope comes from the gap between two moving averages. In the simulator the copy for
Europe begins at 3m53s, when Europe sends 18% of requests. The price is that a sudden crowd waits for a 16-second
average to turn: its copy began after 7 s (session) and 13 s (linearizable) on real processes.

**Demand goes to every member, and memory goes in the log.** The planner's memory is stored in the volume's mark with
each commit, so it has to be small. Demand from 70 sites in six windows is not, and is cheap to broadcast.

**One copy in 10 minutes holds only once demand has swung.** Until then a swing looks like the start of a day, and a
session service needs a copy on each continent at once: 1% of a continent's reads in the reference day is only 94 s of
its night-time demand. So a new session service begins two copies in its first 20 s, whatever follows.

**Repairs do not wait for a catalog that is gone,** so permits bound them only while it is there.

### On real processes

At 610bb50, each on an idle 8-core virtual machine, with no promise broken and no attempt failed by a move.

| `make bench-crowds` | linearizable | session | Target |
|---|---|---|---|
| **Swing** of 2 minutes, for 12 minutes, 1 GiB, 40% load | | | |
| Mean wait | 51.3 ms | 19.0 ms | |
| Against the best fixed placement's network time alone | 0.44× | 0.75× | 1.1×: met |
| Copies began at | 132 s, 734 s | 6 s, 13 s, 618 s | 1 in 10 minutes: met once demand had swung |
| Generator's p99 lateness | 1.3 ms | 3.1 ms | 2 ms: missed at session |
| **Flash crowd**, 256 MiB, 50% load (just before that commit) | | | |
| From the end of the copy to the primary's arrival | 7.9 s | 6.8 s | 30 s: met |
| From a crowd beside a copy to its arrival | 9.5 s | 9.6 s | 30 s: met |

The copy at 734 s began as that run was closing.

Again at 2aab770, with 1 GiB and 40% load, on machines whose hosts were busy, so that the generator was 5 to 12 ms late: the swing's means
were 0.48× and 1.08×, with one copy in 10 minutes once demand had swung, and the primary reached a crowd in 7 to 9 s. At 20% load the
session's mean was 0.68×, with a generator 2.03 ms late.

### A simulated fleet

`make placesim SIMFLAGS='-data DIR'` at 32917ea, with measured round trips between 70 cities and 5,000 services, of which
1,500 are active. Waits are mean network time in ms, after 20 minutes of warm-up. "Fixed" and "ideal" have hindsight and
choose their copies greedily. The centroid asks for no permits. Each cell is linearizable / session.

| Demand | Planner | Best fixed | Ideal | Centroid | Bare | Copies | Centroid's copies |
|---|---|---|---|---|---|---|---|
| Day of 30 minutes | 83.3 / 35.7 | 99.0 / 40.2 | 59.6 / 27.4 | 81.1 / 54.8 | 97.6 / 96.9 | 1,545 / 2,197 | 24,915 / 23,513 |
| The same, two sites lost | 85.1 / 36.7 | 99.7 / 40.4 | 59.7 / 27.4 | 81.4 / 54.5 | 98.3 / 97.4 | 1,500 / 2,199 | 24,537 / 23,170 |
| Day of 24 hours (1,000 services) | 61.4 / 28.7 | 97.9 / 38.4 | 59.3 / 26.6 | 78.3 / 49.7 | 96.4 / 92.2 | 947 / 920 | 9,483 / 8,574 |
| Flash crowds | 36.4 / 22.7 | 52.0 / 17.4 | 28.1 / 11.8 | 51.2 / 26.7 | 49.5 / 50.1 | 1,642 / 1,987 | 5,235 / 5,306 |
| Swing of 30 s | 92.9 / 27.7 | 87.5 / 24.4 | 40.7 / 14.9 | 163.0 / 56.4 | 86.3 / 83.9 | 746 / 1,217 | 3,716 / 3,788 |
| Swing of 2 minutes | 45.5 / 21.5 | 87.5 / 24.4 | 34.5 / 13.5 | 76.7 / 34.9 | 86.3 / 83.9 | 1,382 / 1,509 | 6,770 / 6,557 |

On invented sites, at f4a54b8, swings of 10 minutes gave 32.8 / 14.3 against a best fixed 91.9 / 27.5. No site ever had
more than 2 copies in transit, nor a link more than 1; with sites lost, repairs took that to their limits of 4 and 2.

Three things in that table were poor, and were worked on with the same seed. `-story` lists the steps of each service
that began more than one copy in 10 minutes.

#### Swings that the planner did not see

Under 2-minute swings, 10 of the 1,500 active services began two or three copies within 10 minutes. Their two ends were
40 to 80 ms apart, so some site between them was within 50 ms of both, and "the busiest region" never changed. The
planner now follows the *heart* of demand, the site with the least mean round trip to it.

| | Services over the limit | Swing, mean ms | Day of 30 minutes |
|---|---|---|---|
| The busiest region changes | 10 | 45.7 / 21.2 | 81.9 / 35.1 |
| The old heart is 1.5 times as far as the new | 1 | 45.8 / 21.5 | 79.9 / 34.8 |
| 1.25 times | 0 | **56.8** / 22.6 | 80.4 / **39.8** |
| 1.5, and the heart follows freely in a spell's first 50 s | 3, and a test of 5 s swings fails | 45.5 / 21.1 | 80.9 / 34.7 |
| 1.5, and a second detector for small shifts that are undone (c75b6a6, removed in 60c0544) | 1 | 46.0 / 21.6 | 79.5 / 34.6 |
| **1.5, and a copy begun in a swing is the last for 10 minutes** | **0** | 45.8 / 21.5 | 82.7 / 34.7 |

I guessed that the last service needed a finer detector, and tried three. Its swing had been seen all right, and was
then forgotten, because the heart came to rest halfway. The finer margin also takes daylight for a swing. The day's
linearizable figure moves between 79.5 and 82.7 with changes that should not touch it, since a few busy services
dominate it and their luck with permits differs.

#### Permits in a fleet on a 30-minute day

With no limit on permits the day's means fall from 83.5 / 35.4 to 70.5 / 31.6, with 98 copies at one site at once. So
permits are what holds such a fleet back. They went to whoever asked first, and a refused service asked every second.
Now it has to earn the copy's price again, which takes a crowd 3 s and a trickle minutes. That gave 81.9 / 35.1 with 15%
fewer copies: less than I expected. What is left would need a busy service to take a permit away from a quiet one.

#### A new service's second copy overseas

On separate machines a new session service began its first copy after 7 s and its second after 21 s. Once the first was
on its way to America, Europe's reads seemed to lose only 75 ms, though they still lost 225. A far continent's reads may
go overseas for only 94 s of the reference day, so the two now earn their copies together: 4 s and 6 s in the simulator.

#### Still poor

- A whole fleet on a 30-minute day reaches only 0.85× and 0.36× the bare wait. A day of 24 hours is near the ideal.
- A busy service in a region with many sites swaps copies for gains of a millisecond or two, up to 7 in 10 minutes.
- Swings of 30 s are followed at a small loss: 1.06× and 1.14× the best fixed placement.
- Permits belong to sites, and free room is read from the nodes, but nothing reserves it. Two services can choose the
  same node, and the second copy is then abandoned for want of disk.

### What the simulator corrected

- A copy halfway across the world was made as "insurance", and its turn delayed the second copy in Europe until 2 s
  before the peak. A region's first copy must now pay in real waits.
- Under swings no region ever settled, so none got its second copy. They are now allowed at the paced rate.
- With swings of 5 s no wish lasted long enough to be acted on, so no regret was learned, and the primary stayed at
  one end: 1.19× the best fixed placement. A spell too short to follow now counts as a regret, and gives 1.00×.
- A silent service kept its copies for hours, since the hour-long average still held enough requests.
- Two expectations of the first tests were wrong. They deployed on a continent with little demand and counted the first
  copy's two minutes against the planner. And with swings of under a minute, a cold service is 1.15–1.46× the best
  fixed placement over its first hour at session level, because its copies come 10 minutes apart. The test holds
  those to 1.1× only after 40 minutes. Swings of a minute or more are held to it from the start.

Found by reading: a primary that steps down because its disk is full, or its app will not start, would have been sent
straight back. Hence the rule for bounces.
