# A wake into an overload collapsed

**Found by.** The window's model, before any release had the window. An app that was short of CPU woke into three times its capacity. Next to nothing was useful for 20 s, and it never recovered fully.

**Cause.** A window took the work of its first answers for the usual. Those had queued for a second, so no later queue showed.

**Fix.** If answers fall behind, and the node has been short of CPU since the first of them, the usual work is at most the app's time and 20 ms.

| Useful work in each 4 s, %, with impatient clients and one seed | Before | After |
|---|---|---|
| A start of 0.2 s | 17, 0, 0, 11, 56, 55 | 20, 89, 92, 92, 92, 92 |
| 1 s | 2, 0, 0, 0, 0, 11 | **2, 0, 0,** 89, 93, 93 |
| 3 s | 0, 0, 40, 79, 77, 82 | **0, 0, 44,** 93, 93, 92 |

**What is left.** The window is off during the start, so all of its requests are sent, and nothing is useful until the node has worked them off: `TestAWakeIntoThreeTimesTheCapacityDoesNotCollapse`.
With patient clients and a start of 3 s, the model stays at about 70%. [Real nodes did not collapse](../demand.md#the-misses-traced), but their gateways knew the service.

| Tried, and not kept | Why |
|---|---|
| To make that guess at once, without waiting for answers to fall behind | A new primary's slow backlog was refused, in `TestASaturatedNodeRefusesWithinASecond`. |
| Also to turn the window on once 128 requests wait for a service that has answered none lately | With a start of 1 s, 74% was then useful from 4 s. But it held the writes of an ordinary failover for up to 550 ms, where a round trip is allowed, in `TestFailoverWastesNoTimeAndRaisesNoStorm`. It needs to know a wake from an election. |

**Test.** `TestAWakeIntoThreeTimesTheCapacityRecovers`.
