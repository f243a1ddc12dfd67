# An app behind an entry script died, and its clients got a clean end

**How it showed.** Under `sh -c` without `exec`, 48 and 32 of 48 downloads that a crash cut short ended cleanly.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** Only the container's first process was looked at, and it had not yet heard of its child's death.

**Fix.** The kernel [notes whether the process that closed a connection was exiting](../joining-connections.md), and how. It does so after the client has half closed too.

**Cost.** A worker that exits with a status other than 0, and leaves its connection open, resets it. A clean end comes 100 ms later.

**Test.** `TestOnlyAnAppThatMeansToEndsAConnectionCleanly`.
