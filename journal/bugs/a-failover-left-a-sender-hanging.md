# A failover left a client that was sending a batch hanging

**How it showed.** A Redis client's pipeline was still blocked 45 s after the primary's node was killed.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** That of [the dead client](a-dead-client-kept-its-locks.md), at the other end.

**Fix.** The same.

**Cost.** A client that is still sending, and reads nothing for 5 s after an interruption, loses the replies that were on their way.

**Test.** `TestAnEndThatNeverReadsHearsOfTheOthersDeath`.
