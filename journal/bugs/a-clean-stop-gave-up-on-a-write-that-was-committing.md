# A clean stop gave up on an answered write that was still committing

**How it showed.** A write stored 50 MiB, with 20 Mbit/s to the copies, and the app answered it. The primary's node was then stopped cleanly, and left after 12 s. The write was rolled back, and its client, at another gateway, got 409 `in-doubt`.

**Found by.** A tester of the core, on real processes.

**Cause.** A stop waited only for writes that the app had yet to answer. One that was held for its commit had the three seconds of each drain. A drain that succeeded showed only that the last cut had been proposed.

**Fix.** After each drain, a stopping node waits for the cuts so far, for as long as an entry commits in every ten seconds. If they had held up the drain, it drains again, twice at most.

**Cost.** New writes are held meanwhile, and refused after ten seconds. A stop takes as long as the backlog does, and ten seconds more than before if nothing commits. A node that is killed first, as its unit does after eight minutes, still loses that cut.

**Tests.** `TestAShutdownWaitsForAnAnsweredWriteWhileEntriesCommit`. `TestAShutdownEndsIfEntriesStopCommitting` and `TestABacklogThatDoesNotCommitIsAwaitedOnlyOnce` show that a stop still ends.
