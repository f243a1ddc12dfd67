# Placement

The rules are in [docs/placement.md](../docs/placement.md), and the main job's figures in [baseline.md](baseline.md).

## Choices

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

## What the simulator corrected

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
