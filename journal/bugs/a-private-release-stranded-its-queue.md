# A private release stranded its queued writes

**How it showed.** Accepted writes still waited after the deploy, and ran only once the service was public again.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** Deliveries used the public's lookup.

**Fix.** They have one that finds private services too.

**Tests.** `TestAQueuedWriteReachesAServiceThatHasBecomePrivate`.

**Cost.** None.
