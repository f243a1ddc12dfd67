# A dead client kept its database's locks

**How it showed.** A PostgreSQL client sent a batch ahead of its replies and was killed. Its row was still locked 200 s later.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** One direction stopped in silence at its failed write. The other was blocked in a write, and never came to the read that would have failed.

**Fix.** `stream.Join` gives last words [a bounded time](../joining-connections.md), and then resets both ends.

**Cost.** An end whose bytes are not being taken, or that has half closed, is looked at once a second.

**Test.** `TestAnEndThatNeverReadsHearsOfTheOthersDeath`.
