# `check` made an API and uploads static

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** strangers got a user's data from the cache.

**Cause:** it went from one file to its whole prefix after one 404.

**Fix:** it offers exact paths only, and none that has a sample write, a copy in the state, or another answer at another host. Ruling out more prefixes was rejected, since no probe shows that one has no other routes.

**Cost:** files that no sample page loads, and hashed names of later releases, are not cached until the tenant writes a prefix. Pages were not timed again.

**Test:** `TestSamplesCarryACSRFTokenAndOnlyTheImagesPublicFilesAreOfferedAsStatic`.
