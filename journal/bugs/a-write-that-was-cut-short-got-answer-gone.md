# A write that was cut short got `answer-gone`

**How it showed.** By reading. The app died while it was sending an answer without a length, for which the node had no room. The write was recorded as finished, though it may have been half done.

**Found by.** Not recorded.

**Cause.** Only an answer that could be kept was checked for a crash.

**Fix.** One that is dropped is checked too, so the write is in doubt. That costs nothing.

**Test.** `TestAWriteThatIsCutShortIsNotFinishedForHavingTooLongAnAnswer`.
