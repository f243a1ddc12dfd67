# A node that could not be asked about queued writes was guessed at

**How it showed.** `node drain` said that a holder which was cut off held nothing. While any node was down, the `Location` of a write that had run, and whose key was forgotten, said that it waited.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. What a `Location` said was already a known limit.

**Cause.** Each took silence for an answer.

**Fix.** The drain exits 1 and says why, if any service has a queued route. The `Location` answers 503.

**Cost.** A `Location` gives 503, and no longer 202, at a site that reaches none of a waiting write's holders.

**Tests.** `TestADrainDoesNotCallAHolderEmpty`, `TestALocationNeverSaysThatAWriteWhichRanStillWaits`.
