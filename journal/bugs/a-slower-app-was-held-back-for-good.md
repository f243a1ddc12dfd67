# An app that became slower in an overload was held back for good

**Found by.** A review, in the window's model, before any release had [the change](../demand.md#on-real-processes).

**Cause.** The window learns nothing of the app's own time while a surge explains the delay. The retries of those that it refused were such a surge.
So if a server that the app calls went from 20 to 250 ms during an overload, the app served under two thirds of an ordinary load, and still less 40 s later.

**Fix.** The explanation is not renewed once an overload has lasted 10 s. In the model, refusals then end 10 to 12 s after the overload.

**What it costs.** In a long overload, reads and writes that share an app again take each other's queue for its own time.
With `TestReadsAndWritesThatShareAnAppKeepItsQueueShort` stretched to 37 s, the longest time in the app is 480 ms, against 197. To have both, a window would have to try a larger size, and go back if the rate did not rise.

**Test.** `TestAnAppThatBecomesSlowerInAnOverloadIsNotHeldBackForGood`.
