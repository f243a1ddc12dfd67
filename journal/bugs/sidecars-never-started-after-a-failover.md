# Sidecars that had started at the deploy never started after a failover

**How it showed.** A service with a database and a pooler in front of it stayed down for good after its primary was killed.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Only after a kill does the database need a recovery, during which it turns clients away. The pooler exited at that, which ended all the containers, so the recovery began again. Only the app got a second try.

**Fix.** Until the app is first healthy, every container but the first to start is started again by itself.

**Cost.** A deploy whose later sidecar always exits now fails after `limits.start_timeout`, and not at once.

**Tests.** `TestSidecarsStartAfterAFailover`, `TestALaterSidecarIsStartedAgainUntilTheAppIsReady`.

**Review.** An independent review read the fix for races and for other ways round it, ran its test, and found nothing.
