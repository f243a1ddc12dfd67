# Sound image archives were refused

**How it showed.** An archive with a plain layer before a gzipped one was called damaged. One with an image for each of two CPUs was refused too.

**Found by.** An independent test of images at 60fc4d91.

**Cause.** The library takes every layer to be stored as the first is. When it refused Docker's manifest, the OCI layout beside that was not tried.

**Fix.** Each layer is checked for gzip, and the layout is tried.

**Tests.** `TestAnArchiveMayMixPlainAndCompressedLayers`, `TestEverySourceGivesTheSameImage`.

**Cost.** None was measured.
