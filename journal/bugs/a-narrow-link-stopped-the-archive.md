# A narrow link stopped the archive

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** At 110 kB/s, the archive never got past one write of 5 MiB.

**Cause.** A segment had 30 s, whatever its size.

**Fix.** It gets one more second for each 16 KiB.

**Test.** `TestALargeSegmentCrossesANarrowLink`.

**Cost.** A store that hangs on a large segment is tried again only after minutes.
