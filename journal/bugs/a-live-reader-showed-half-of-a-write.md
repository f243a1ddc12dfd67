# A live reader showed half of a write, a start-up or a stop

**How it showed.** An app that keeps 100 coins in two files showed 90 at a live reader: during a write that was answered with events, after its server had died behind a supervisor, after it had
dropped a write's connection, and at a move, while it stopped or while its successor recovered. Some of that was then rolled back.

**Found by.** A reviewer of 5eba9b2 built the cases of a start-up and a stop. The others were known limits by then, some from [earlier independent checks](../independent-check.md), and the black-box check showed them in `event-writes`, `supervised-*` and `dropped-connection`.

**Cause.** A cut was quiet unless a write awaited its answer's head or the app was known to be dead. A new primary inherited that trust from the last cut. A command counted as background work, and
the app's locks went some time before the news of its death came.

**Fix.** `replica/primary/live.go` shows live readers a cut only if this run of the app is healthy, has not been asked to stop, and after the cut has still not begun to exit. No write or command may be running.
After a 5xx to a write, `health` must have succeeded again. After a write with no whole answer, or a 5xx with no `health`, only the app's death proves that it has stopped. The primary then
bars live readers until the next start, by a write lock on no file, so that snapshots stand in. That needs no new format.

A spec with `live` and no `health` is still accepted, since deployed ones must go on working.

**Cost.** Any client that can make a handler panic turns live readers into snapshots until the app next starts. Each cut of a service with live readers reads one file in `/proc` for each container. An open `exec` sends fresh reads to the primary.

**Tests.** Those in `test/e2e/half_writes_test.go` and `internal/replica/primary/live_test.go`.

**Review.** An independent review tried a killed command, and a locked job that dies behind a supervisor. [Both showed half](a-live-reader-showed-half-of-work-that-was-killed.md), and are fixed.
By reading, a reader of 5eba9b2 obeys the bar, and under a primary of 5eba9b2 the old bug lasts until that is upgraded.
