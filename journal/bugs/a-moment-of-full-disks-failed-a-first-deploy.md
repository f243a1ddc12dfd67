# A moment of full disks failed a first deploy

**How it showed.** On three nodes, disks that were full for 3 s made a `restore`, or any first deploy, fail a minute or more later.

**Found by.** Not recorded.

**Cause.** There were two. A new member that could not join for 3 s was removed, and its node passed over for a minute. There was no other, and the deploy gave up after a minute too.
And a founder whose own disk filled handed the service over before its app was ready, and then went on waiting for that app. A recovery waited in the same way.

**Fix.** A first deploy waits for 90 s without progress, unless it is a copy that has stalled. A founder that no longer leads asks whether the new primary serves.

**Cost.** A first deploy that cannot reach full redundancy takes 30 s longer to say so.

**Tests.** `TestAFirstDeployOutlastsDisksThatAreFullForAMoment`, `TestAFirstDeploySucceedsThoughItsFounderHandsOver`.

**Review.** An independent review read the longer wait and the case of a founder that has handed over, and found nothing.
