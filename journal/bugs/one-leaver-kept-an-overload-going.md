# One client that left kept an overload going

**Found by.** A review, before any release had [the trial](../demand.md#clients-that-retry-at-once).

**Cause.** Any client that left barred the trial for 20 s. So one closed tab in that time kept clients that retry at once refused for good.

**Fix.** It takes two within half a second. To ask for one in twenty answers was tried first, but at twice its capacity Quaystall loses only one in a hundred, and a trial then only wastes work.

**Left.** A larger crowd, or a stranger, can still bar the trial. The service then goes on refusing, as it would without trials.

**Test.** `TestClientsThatRetryAtOnceDoNotKeepAnOverloadGoing`.
