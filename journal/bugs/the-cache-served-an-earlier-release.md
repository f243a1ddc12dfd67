# The cache served an earlier release than the client had seen

**How it showed.** A site that had missed a deploy gave the old script to a client with the new release's token, on an `eventual` route.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** Only static and immutable entries were checked against the token's release.

**Fix.** Every entry is.

**Tests.** `TestEveryHitIsAResponseThatACopyCouldHaveGivenItsClient`.

**Cost.** Such a read is a miss.
