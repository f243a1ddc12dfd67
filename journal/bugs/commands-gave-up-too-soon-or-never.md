# Commands gave up too soon, or never

**How it showed.** A first deploy failed after a minute while its image was crossing a slow link. `rollback` failed once each disk had been replaced in turn. `move` never ended if the app could not start.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Only the bytes of a copy counted as progress. A new member fetched only the current image. `move` waited for a healthy app, with no bound, and so did `copy`. By reading, `deploy` and `node drain` had no bound either.

**Fix.** Members report how much of an image has come. Every member fetches the images of earlier releases once it has joined, if its disk has room to spare, and looks again each hour.
`move` and `copy` end after five failed starts, with the reason. They, `deploy` and `node drain` also end after ten minutes without progress, beyond what the spec allows for a drain, a stop and a start (`operator.Stall`).
The group goes on with the change, and the message says so.

**Cost.** A new member takes the disk and the traffic for up to ten more images. They come after the copy, so they delay no repair, but `status` waits for them before it says that the service is redundant.

**Tests.** `TestAFirstDeployWaitsForAnImageThatIsOnItsWay`, `TestRollbackOutlivesTheDisksThatTheImageWasSentTo`, `TestKioskMoveEndsThoughTheAppCannotStart`, `TestACopyThatKeepsStartingOverIsNoProgress`.

**Review.** An independent review found that `exec` waited for ever if no primary could start, and it now waits 30 s for one (`TestExecEndsThoughNoPrimaryCanStart`). By reading, the waits of `verify`, `export` and `backup` for a version are bounded.
An interrupted deploy could return before all nodes had heard that it was undone, which made `TestAnInterruptedDeployLeavesNothing` fail on a busy machine. The node that settles it now tells them too.
