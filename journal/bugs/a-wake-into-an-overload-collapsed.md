# A wake into an overload collapsed

**Found by.** The window's model, before any release had the window. An app that was short of CPU woke into three times its capacity, and no answer was useful for the 20 s of the run.

**Causes.**

1. A window took the work of its first answers for the usual. Those had queued for a second, so no later queue showed.
2. A window turned on before a primary was ready only if the service had answered lately. So every request of the start was sent.

**Fix.** If the first answers come from a node that is short of CPU, the usual work is at most the app's time and 20 ms. A window also turns on once 128 requests are on their way to a service at rest that has no working primary.

| Useful work from 7 s after the start, with two seeds, % | A start of 0.2 s | 1 s | 3 s |
|---|---|---|---|
| With only the second fix | 0, 0 | 0, 0 | 56, 63 |
| With only the first | over 90 | 8, 25 | 92, 82 |
| With both | over 90 | over 90 | over 90 |

**What is left.** A gateway learns of a start after 500 ms, so one that is just shorter lets most through. With 450 ms the model does next to nothing useful until 8 s, and 93% from then.
[Real nodes did not collapse](../demand.md#the-misses-traced) with either program, but their gateways knew the service.

**Tests.** `TestAWakeIntoThreeTimesTheCapacityDoesNotCollapse`, and `TestACrowdThatWakesASlowStarterIsRefusedNothing` for what the fix could have cost.
