# A storm of retries never ended

**How it showed.** Twelve nodes and their clients shared four cores. At 575 requests/s, impatient clients abandoned some 900,000 attempts, and not one was refused.

**Found by.** A run of the main job on a starved machine, at eb61d048. Its generator was starved too, and that run has not been repeated. The test's model shows the same storm.

**Cause.** A gateway throttled only after a member's refusal, or when its own run queue was long. Requests that wait in the kernel or on a link show in neither.
Their clients leave and retry, and the work for those who have left keeps the rest waiting.

**Fix.** The gateway counts the clients that leave (`gateway/desertion.go`), and starts a window after four seconds in which a third have, unless most answers were prompt. That exception spares long polls.
For 15 s after the last such client, late answers shrink the window too. In a trial without that, the window opened as soon as the queue had drained, and the waiting retries brought the storm back within two seconds.

At first that window held for everybody. So one client that left 50 polls a second at an idle service got most of another's page refused, with no overload at all.
It now holds only for the clients that have left, until they are a crowd or a member refuses something.

Then the cure became a storm of its own. Any one client that left renewed those 15 s, and a service whose answers are always a little late kept the window at its least.
An end-to-end test met that once: for two minutes the app did half of what it could, and since no member refused anything, no event or warning said so. In a model, 878 requests
in 1,000 were still refused 30 s after the storm. Now only clients that leave in numbers renew the 15 s, and the gateway tells the primary that it is refusing.

**Tests.** `TestAFewClientsThatLeaveDoNotKeepAnOverloadGoing`, `TestOnlyACrowdThatKeepsLeavingGetsOthersRefused`, `TestAStormOfRetriesEndsThoughNoMemberRefusesAnything`, `TestLongPollsThatTheirClientsLeaveAreNoOverload`.
