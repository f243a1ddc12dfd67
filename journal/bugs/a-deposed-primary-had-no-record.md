# A deposed primary said that a queued write had no record

**How it showed.** In a test, a primary that had been deposed answered a recall with `no-record`. If its successor had run the write and the holders had dropped it, the `Location` would say `in-doubt` though the answer was saved. Holders make no recalls, so no write could be expired or listed wrongly by it.

**Found by.** A tester, by reading.

**Cause.** The primary answered from its ledger without making sure that it still led.

**Fix.** It confirms that first, as for a read. If it cannot, the gateway goes by the holders alone, or answers 503.

**Cost.** One round trip to a quorum, when the primary has no lease.

**Tests.** `TestADeposedPrimaryDoesNotSayThatAWriteHasNoRecord`.
