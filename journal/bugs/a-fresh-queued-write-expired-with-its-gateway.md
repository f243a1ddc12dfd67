# A fresh queued write expired with its gateway

**How it showed.** A site that had long been cut off accepted a write and was lost. The other holder listed the write as expired, seconds after its 202. So was a fresh retry of a write that had long waited.

**Found by.** Not recorded. It was already a known limit at 5eba9b2, where the black-box check showed it in `queue-expiry`.

**Cause.** Only the gateway's clock dated a write, and a retry kept the first date.

**Fix.** Each node keeps a reading of every other's boot clock, and gives each holder the time of acceptance on that holder's own clock. The reading is taken beforehand, so an offer that arrives late cannot make a write look young. A retry begins a new lifetime.
The time [now stays on the gateway's clock](a-write-ran-again-after-a-clock-had-missed-time.md), and each holder reads that.

**Cost.** One call between each two nodes every five minutes, and one more round trip for an offer to a node that has only just started. The record's format is the same.

**Tests.** `TestAQueuedWriteOutlivesTheNodeThatAcceptedIt`, `TestEveryHolderDatesAWrite`, `TestAnOfferThatArrivesLateDoesNotRunAWriteAgain`, `TestARetryOfAWriteThatHasLongWaitedBeginsANewLifetime`.

**Review.** An independent review read each way in which a date passes between nodes, and found none that makes it too late, as long as boot clocks keep running.

**Holders that restart.** A write also expired if all its holders' machines restarted, though others had stayed up. A node now keeps its readings of each machine's last nine boots. A holder whose write is refused as too late, and whose clock is gone,
asks all nodes, and any that read that clock counts back by its own. That costs one call to each node for each such write (`TestAFreshWriteIsDatedByAMachineThatDidNotRestart`, `TestAnotherMachineNeverDatesAWriteTooLate`).

**What remains.** A fresh write still expires if all its holders' machines restart, and every other machine too, after over eight hours without the catalog (`TestAFreshWriteOutlivesTheRestartOfAllItsHoldersMachines`).
They then know an old age of the ledger, and not for how long they were off. Either the ledger aged before the write was accepted, and it is safe. Or it aged while they were off, after one of them had delivered the write,
and its key is forgotten. Only a clock that ran throughout tells those apart, and if every machine has restarted there is none. For the holders to record that they never delivered it would not help, since its client's retry may have run through others.
Readings on disk cannot help then either: each ties two clocks together, and both have stopped.

**Readings on disk.** They do help where only a node's process has restarted, so each node keeps them in `queue.clocks`, which counts only in the boot that wrote it. That is one small write, never synced, after each reading
(`TestAFreshWriteIsDatedByANodeThatRestartedOnARunningMachine`, `TestReadingsFromBeforeAMachineRestartedDateNothing`). An independent review read `onOwnClock` for a date that is too late, and found none.
A second read the file's ways of being stale or restored. Its checksum ties it to one boot, and an old reading of that boot is still true.

**Since then.** Clocks, recovered ages and the leap are gone: [only the ledger's stamp dates a queued write](../stamps.md). No write runs twice in these ways, and the owner can run one that has expired.
