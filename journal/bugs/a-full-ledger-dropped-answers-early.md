# A full ledger dropped answers before their time

**How it showed.** Once answers filled `limits.ledger`, a retry got `answer-gone` well within `idempotency.answers`. The documents admitted it.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Only keys counted towards refusing a write. Answers made room by being dropped.

**Fix.** Answers count too, and nothing is dropped. A client is refused with 503 `full` once it holds four times what is still free. The overflow, a series of answers that went first, is still read but no longer written.

Writes that were running as the room ended could still lose their answers, [until room was set aside for each](a-write-had-no-room-for-its-answer.md).

**Cost.** Availability. A service whose answers fill its ledger refuses writes until they expire, which takes up to 19 minutes. With the defaults that is from about 6 MB of answers a second, and strangers with many addresses can bring it about for everybody. A ledger that an earlier version had filled with answers refuses writes in the same way once its primary is upgraded.

**Tests.** `TestAFullLedgerKeepsItsAnswersAndRefusesWritesUntilTheyExpire`, `TestOneClientsLargeAnswersDisplaceNone`, `TestWritesThatAreAlreadyRunningCannotTakeALedgerFarPastItsBudget`.

**Review.** An independent review read the fix and found nothing that it forgets early, and no way for a full ledger to stop ageing. The changed tests are as strict as before, apart from the answers that are no longer dropped.
