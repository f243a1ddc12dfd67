# A timeline's end passed for later times

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** With the store down during a restart or just after a restore, a fork lacked 20 writes, or had writes that were undone.

**Cause.** Every time before a timeline's first snapshot went to the end of the timeline before.

**Fix.** That end needs a tombstone or an equal version after it, and counts only until the next incarnation was drawn.

**Test.** `TestARestartThatDropsWritesIsAGap`, `TestAnIncarnationsFirstMomentsAreNotItsPredecessors`.

**Cost.** Such times are refused.
