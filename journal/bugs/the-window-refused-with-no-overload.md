# The gateway refused requests with no overload

**Found by.** A review of [the window](../window.md), with mock members on a virtual clock. The old throttle refused none of these polls.

| Traffic | Refused | Cause | Fix |
|---|---|---|---|
| 200 long polls and 20 quick reads a second, while half of the polls are left or another service uses the CPU | 56 to 68% of polls, 62 to 71% of reads | A poll's wait for news counted as a hidden queue. | A second or more in the app is no part of a request's work. |
| 40 polls a second, each left after 10 s | 57% | The old detector's limit on impatience had been dropped. | It is back. |
| 400 writes a second, an outage of 2 to 5 s, and an app that is then slow for 1.5 s | 1,059 to 2,042 writes | The backlog's length was reckoned at the cold rate. | That rule waits for three seconds of answers. |
| One write in each of two short outages, 30 s apart | The second, after 2 s | An outage was remembered for a minute, so two passed for one long one. | It is forgotten after 5 s with no request that meets it. |

**Cost.** A gateway that is cut off, and gets a request less often than every 5 s, has each wait for its whole deadline.

**What is left.** Polls that are all left within ten seconds, at 200 a second, are taken for an overload, as before.
And where a node that is short of CPU adds a second to every request, whatever their number, the window refuses half of them. It cannot tell that from a queue, and the old throttle did not try.

**Tests.** `TestLongPollsInAnIdleAppAreNoQueue`, `TestAnOutagesBacklogIsNotRefusedBecauseTheAppBeginsCold`, `TestTwoShortOutagesAreNotTakenForOneLongOne`. `TestALagOfASecondOnACrowdedMachineGetsNobodyRefused` was [fixed later](../demand.md).
