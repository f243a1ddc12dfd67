# `start` and a repeated deploy succeeded while the app was down

**Found by** an independent test of releases at 60fc4d91.

**Seen:** both exited 0 in a crash loop.

**Cause:** nobody asked after the app when a request changed nothing.

**Fix:** the primary waits until the app is healthy, or its next start has failed.

**Cost:** such a command waits for a sleeping app to start.

**Test:** `TestARequestThatChangesNothingFailsWhileTheAppDoesNotStart`.
