# A write ran again after a clock had missed time

**How it showed.** In two unit tests, after a review of the fixes for [stopped clocks](a-lease-outlasted-a-stopped-clock.md) and [restored memory](a-machine-was-restored-with-its-memory.md).
A gateway gave a new key to a write that may have run, and a holder delivered a queued write whose retry had run. In both the ledger had forgotten the first run while that machine's boot clock stood still.

**Found by.** A reviewer of the fixes for stopped clocks and restored memory.

**Cause.** Both judge by the boot clock whether the ledger must still remember. A machine that is restored with its memory keeps its boot's ID too, so even a node that had been told of the restore,
and had started again, went on counting from its old readings.

**Fix.** The gateway counts a jump of the wall clock towards a key's age. The queue takes the kernel's last announcement of a restore as part of the boot's ID, so to it that machine has restarted.

**A stop that nobody announces.** A holder that has just woken has the same state as if no time had passed, so it no longer goes by its own clock. A write is delivered with the ledger's age as its gateway knew that before any attempt,
which rests on no clock, and is good for eight hours by default. Only if the ledger refuses that are clocks asked: every node's, and the write has waited for at least as long as any of them is sure of. What a node only allows for drift is no such evidence (`TestAPoorReadingOfAClockExpiresNoWrite`). Each node keeps its readings from both sides of any stop of ten seconds.
A write's time also stays on its gateway's clock for as long as that runs, since to move it to a holder's would hide a stop.

**What is not fixed.** A write can still run twice if no machine that read the stopped clock before the stop has kept running and answers. Every machine then knows just what it would if the holders had been started later, while cut off,
and the write were fresh (`TestAFreshWriteIsDatedByMachinesThatNoOtherHasSeen`). To do without clocks would expire that write, and all that a site accepts after eight hours without the catalog.
A wall clock cannot decide, since a machine that starts while cut off is the likeliest to have its own stepped as it reconnects. A gateway whose wall clock stops too may still give a write a new key.

**Cost.** After a step ahead of minutes, a write whose first attempt is of unknown fate may get 409 `in-doubt` and not a new key.
A queued write whose gateway had been without the catalog for eight hours costs one refusal and one call to each node. A stop of a clock counts against the lifetime of such writes, even of some that came after it.

**Tests.** `TestAWriteGetsNoNewKeyAfterAStopOfTheBootClock`, `TestEachRestoreBeginsAGeneration`, `TestAQueuedWriteDoesNotRunAgainInANewGenerationOfItsMachine`, `TestAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped`,
`TestACopyOfAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped`, `TestAShortStopOfAClockExpiresNoWrite`. No test follows a generation from the kernel's log to the queue.
Expected to fail: `TestAQueuedWriteDoesNotRunAgainAfterAStopThatNoOtherMachineCanSee`.

**Review.** An independent review read the dating for stops of a third node's clock, nodes that do not answer and nodes of 5eba9b2, and found no new fault. The case that first showed the bug, a stop in a node's first second,
still fails if no clock has been read by then, and is kept: `TestAQueuedWriteDoesNotRunAgainAfterAStopOfAClockThatWasNeverRead`.

**Since then.** Clocks, recovered ages and the leap are gone: [only the ledger's stamp dates a queued write](../stamps.md). No write runs twice in these ways, and the owner can run one that has expired.
