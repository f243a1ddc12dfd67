# A drain that waited for a start flooded the events

**How it showed.** An app hung in a start that had called out, and its node was drained. The service recorded `handover-started` each second, though no handover began.

**Found by.** An independent test of [the change that spares such a start](a-move-or-a-shutdown-ended-a-cut-start.md), before its release.

**Cause.** The leader recorded the event before it refused.

**Fix.** It refuses first, at no cost. The manual now says how to end such a wait.

**Test.** `TestADrainWaitsQuietlyForAnOverdueStartThatHasCalledOut`.
