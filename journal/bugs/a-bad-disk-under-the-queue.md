# A bad disk under the queue lost writes, ran refused ones, and crashed the node

| How it showed | Cause | Fix |
|---|---|---|
| A write that rotted at one holder stayed on one disk. | Holders sent a write again only when another had restarted. | A holder tells all nodes of a loss, and reads what it has every ten minutes. One that refuses a copy gives its place to another. |
| One flipped bit made the node panic. | The log dropped its beginning behind the backlog's back. | The backlog keeps its own first index. |
| A write that got 503 ran. | A failed append counted as a refusal, though it was read back later. | Its outcome is unknown. |
| A node whose first offer met a full disk never held a write again. | It did not try again to make its directory. | It does. |
| A node that could not read its log said that it held nothing. | No backlog was loaded. | It counts as unreachable. |

**Found by.** A reviewer of 5eba9b2, who built the first four cases before the fixes began. Who found the last is not recorded.

**Cost.** After a loss the other holders send all that they share with that node again.

**Tests.** `TestAQueuedWriteIsCopiedAgainAfterDamage`, `TestDamageToAWriteThatHasEndedIsFoundAndRepaired`, `TestAHolderWhoseDiskHasFailedIsReplaced`, `TestAHolderSurvivesRotThatReclaimingFinds`, `TestAQueuedWriteThatIsRefusedNeverRuns`, `TestANodeHoldsQueuedWritesOnceItsDiskHasRoomAgain`.

**Review.** An independent review found that a holder [dropped its writes while its disk could not be read](a-disk-that-was-away-lost-its-log.md). The test of damage to a write that has ended passed without the fix, and no longer does.
