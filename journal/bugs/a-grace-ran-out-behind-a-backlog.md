# An app's grace ran out while its mount was held

**How it showed.** A node was stopped cleanly while a cut of 50 MiB was crossing a narrow link. The line that the app appended at SIGTERM was not in the state. So it went with 16 MiB and a drain that succeeded, which looked like a clean handover. With 28 MiB the mount was aborted too. By reading, a move could do the same, though one that was tried did not.

**Found by.** A tester of the core, on real processes.

**Cause.** While the quorum is far behind, the primary holds all writes to the mount. The app spent its grace blocked in one, and was killed.

**Fix.** The mount is not held during a grace.

**Cost.** What the app writes in its grace adds to the backlog. The grace and `resources.disk` bound that. With an app that wrote without a pause, and 20 Mbit/s to its copies, a stop took 73 s and not 49 s.

**Tests.** `TestAStallDoesNotHoldAnAppDuringItsGrace`, and `TestAShutdownWaitsForAnAnsweredWriteWhileEntriesCommit` with a grace.
