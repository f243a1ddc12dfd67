# An app's 102 got it killed half way through a slow write

**How it showed.** An import of 40 s was ended by a restart after 30 s.

**Found by.** An independent test of HTTP clients at 60fc4d91.

**Cause.** The extra time of a slow write lasted only until the first byte from the app.

**Fix.** [One limit](../one-limit-for-a-write.md) covers the whole exchange. Each interim head has its own bound on length.

**Cost.** Past the first hundred, interim heads are read at 1,000 a second.

**Test.** `TestAnAppThatFinishesWithinTheLimitIsNeverCutShort`, `TestWritesThatReportTheirProgressAreNotTakenForADeadlock`.
