# A move or a shutdown ended a start that held the only save

**How it showed.** An app removed its save as it started, and then called out, which committed the removal. A move once that start was overdue, or a shutdown that had waited a minute, stopped it and lost the save.

**Found by.** A review of [the design for starts](../uncut-starts.md#what-is-left).

**Cause.** Both gave up on the start by a limit of Driftwell's own.

**Fix.** Such a move is refused unless it is forced. A shutdown waits for five minutes, less twice the time that the app may take to stop. If the start is ended all the same, its leader [keeps the files from before it](../uncut-starts.md#saves-in-doubt).

**Cost.** A start that has called out and hangs holds up a drain until somebody restarts it, and a shutdown for those minutes. The disk keeps the blocks that such a start replaces until the app is healthy.

**What is left.** A crash of the primary's node in such a start still loses the save, as it would on one server (`TestASaveOutlivesAFailoverInAStartThatHasCalledOut`).

**Tests.** `TestAShutdownCutsNoStartShort`, `TestOnlyAForcedMoveStopsAnOverdueStartThatHasCalledOut` and `TestALeaderThatIsDeposedKeepsWhatACutStartHasConsumed`.
The second replaces a test which required that any move stop such a start.
