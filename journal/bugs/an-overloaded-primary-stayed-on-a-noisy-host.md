# A primary stayed on a noisy host while its writes waited for seconds

**How it showed.** Its host withheld a third of its processors, and its near copies were as noisy.

**Found by.** Not recorded.

**Cause.** At that strain, at most 79 ms of a wait was blamed on the host. That never pays for an ocean.

**Fix.** From a strain of 30%, the host is blamed for at least that share of any wait. Waits of 2 s then pay for a move over 80 ms in 2 s.

**Cost.** An app that would be overloaded anywhere is moved once for nothing, if its node limps so badly. A node still limps only if most of its nearest peers do better.

**Test.** `TestAPrimaryFleesOnceItsClientsHavePaidForTheMove`. It has not run on real hosts.
