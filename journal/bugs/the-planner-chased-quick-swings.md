# The planner chased quick swings

**How it showed.** With demand that crossed an ocean every five seconds, the scenario `swing` saw five moves and new copies, where four are allowed.

**Found by.** The black-box check, in `swing`.

**Cause.** The planner learned of a swing only by following it, and slowed down from the second move that it regretted.

**Fix.** A wish to take the primary back within 18 s of a move makes the planner as patient as it gets, before that move is made. A move onward is still forgiven once, since [counting those](../placement.md) made regret feed itself.

**Cost.** After a crowd that lasts under 18 s, the primary returns in about 11 s and not 3. In `make placesim-days`, against the best plan with hindsight:

| | Median | Nine in ten | Worst | Moves |
|---|---|---|---|---|
| `linearizable`, before | 1.016 | 1.092 | 1.166 | 3,620 |
| after | 1.017 | 1.103 | 1.211 | 3,619 |
| `session`, before | 1.060 | 1.231 | 1.475 | 3,470 |
| after | 1.061 | 1.232 | 1.475 | 3,469 |

**Tests.** `TestDemandThatSwingsEveryFiveSecondsIsChasedOnlyBriefly`, `TestRegretOutlivesItsPlanner`.
