# A wrong clock held jobs back

**Found by.** A review of [the median clock](../median-clock.md), and then tests. No release had these.

| Cause | Fix |
|---|---|
| Jobs went by the median, but began at their release's time, which was by the primary's own clock. If that was a day ahead, none ran for a day. | Releases are dated by the median. |
| Of two nodes, jobs waited for the slower clock, however far behind it was. | They wait for an hour at most. Past that, the node goes by its own. |
| A node with six answers did not ask again when its connections broke, which may be the only sign that its guest was paused. | It asks again if one of those six comes or goes. |

**Tests.** `TestAWrongClockAtADeployDelaysNoJob`, `TestOfTwoNodesNoneWaitsForAClockThatIsFarBehind`, `TestANodeAsksAgainWhenAPeerThatItHasAskedReturns`.
