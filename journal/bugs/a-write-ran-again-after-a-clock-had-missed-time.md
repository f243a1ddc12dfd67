# A write ran again after a clock had missed time

**How it showed.** In two unit tests, after a review of the fixes for [stopped clocks](a-lease-outlasted-a-stopped-clock.md) and [restored memory](a-machine-was-restored-with-its-memory.md).
A gateway gave a new key to a write that may have run, and a holder delivered a queued write whose retry had run. In both the ledger had forgotten the first run while that machine's boot clock stood still.

**Cause.** Both judge by the boot clock whether the ledger must still remember. A machine that is restored with its memory keeps its boot's ID too, so even a node that had been told of the restore,
and had started again, went on counting from its old readings.

**Fix.** The gateway counts a jump of the wall clock towards a key's age. The queue takes the kernel's last announcement of a restore as part of the boot's ID, so to it that machine has restarted.

**What is not fixed.** A queued write can run twice if its holder's boot clock stops, or goes back unannounced, for longer than keys are kept, or if the announcement has left the kernel's log before the node starts.
A holder that has just woken has the same state as if no time had passed. Counting jumps of the wall clock was weighed, and not tried: it would help only until the node next starts,
and a step of the holders' clocks could then make a fresh write expire, against P23 and P42. To try: save the jumps, and have a holder that has seen one ask the other machines for the date.
A gateway whose wall clock stops too is not helped either.

**Cost.** After a step ahead of minutes, a write whose first attempt is of unknown fate may get 409 `in-doubt` and not a new key.

**Tests.** `TestAWriteGetsNoNewKeyAfterAStopOfTheBootClock`, `TestEachRestoreBeginsAGeneration`, `TestAQueuedWriteDoesNotRunAgainInANewGenerationOfItsMachine`. No test follows a generation from the kernel's log to the queue.
Expected to fail: `TestAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped`.
