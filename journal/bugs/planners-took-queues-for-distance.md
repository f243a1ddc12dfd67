# Planners took a busy node's queues for distance

**How it showed.** On 32 saturated machines that were 1 ms apart, planners moved primaries for gains such as "mean wait 26 → 10 ms". One market moved three times in 80 s. Each move also kept its node from shedding it for ten minutes.

**Found by** [the markets on 32 machines](../balancing.md#on-32-machines).

**Cause.** Planners were told the least of the last 16 round trips, all of which include a queue at a saturated node. [Voters had been cured of that](witnesses-chased-the-load.md), and planners had not.

**Fix.** They too get the least of a minute or two. A route that really becomes longer is noticed that much later.

**Gain.** Under the same load, one run each, planners added 205 copies and moved 3 primaries in 275 s before, and 98 and none in 225 s after. The highest rate of writes did not change. The first minute was worse, which one run cannot put down to this.

**Test.** `TestPlannersDoNotTakeABusySpellsQueuesForDistance`.
