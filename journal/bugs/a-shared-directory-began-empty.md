# A shared directory began empty, though an image had files there

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** the app's catalogue was missing.

**Cause:** only the owner's image filled it.

**Fix:** if that has no files there, the first sharer's that has some does.

**Cost:** none for directories that exist.

**Test:** `TestASharedDirectoryBeginsAsTheFirstImageWithFilesHasIt`.
