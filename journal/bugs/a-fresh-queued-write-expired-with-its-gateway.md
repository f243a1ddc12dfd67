# A fresh queued write expired with its gateway

**How it showed.** A site that had long been cut off accepted a write and was lost. The other holder listed the write as expired, seconds after its 202. So was a fresh retry of a write that had long waited.

**Cause.** Only the gateway's clock dated a write, and a retry kept the first date.

**Fix.** Each node keeps a reading of every other's boot clock, and gives each holder the time of acceptance on that holder's own clock. The reading is taken beforehand, so an offer that arrives late cannot make a write look young. A retry begins a new lifetime.

**Cost.** One call between each two nodes every five minutes, and one more round trip for an offer to a node that has only just started. The record's format is the same.

**Tests.** `TestAQueuedWriteOutlivesTheNodeThatAcceptedIt`, `TestEveryHolderDatesAWrite`, `TestAnOfferThatArrivesLateDoesNotRunAWriteAgain`, `TestARetryOfAWriteThatHasLongWaitedBeginsANewLifetime`.
