# `archive check` missed lost objects

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** It passed without the first base, the segments before the last base, a deleted service's end, or a whole incarnation.

**Cause.** It saw damage only between a base and a later segment.

**Fix.** It reports a start without its base, a base that nothing leads to, and an incarnation that the catalog puts between two others. A deleted service needs its tombstone. One case is [open](../open.md#the-archive).

**Test.** `TestASurveyFindsWhatIsMissing`, `TestASurveyFindsALostIncarnation`.

**Cost.** An older archive whose first upload was cut short fails the check until that part is pruned.
