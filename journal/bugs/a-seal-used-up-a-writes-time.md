# A slow seal used up a write's time or its connection

**How it showed.** In virtual time, a write that waited for a seal for longer than the app's keep-alive failed though it had not run.

**Found by.** Reading the code.

**Cause.** The write took its connection and its deadline before the wait.

**Fix.** Its clock starts after the wait, and it takes a new connection if its own may have been closed.

**Cost.** None.

**Test.** `TestAWaitForASealCostsAWriteNeitherItsTimeNorItsConnection`.
