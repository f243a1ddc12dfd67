# A short segment hid a longer one

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After a change of primary beside a slow store, `fork --at now` lacked 5 of 8 writes.

**Cause.** Both primaries had stored a segment from one entry, and the plan read only the one whose first time was later.

**Fix.** A plan merges segments by index, and walks the log until it has [proof](../proving-a-restore.md).

**Test.** `TestAShortSegmentHidesNoLongerOne`, `TestEveryTimeGivesItsWritesOrIsRefused`.

**Cost.** A plan reads the overlapping segments too.
