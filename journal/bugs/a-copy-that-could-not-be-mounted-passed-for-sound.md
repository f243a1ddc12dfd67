# A copy that could not be mounted passed for sound

**How it showed.** In `make soak-placement`, a primary that could make no mount handed over, and its service was then called redundant. When the lead came back to it, the service was down for five minutes beside a sound backup.

**Found by.** The soak, in `make soak-placement`.

**Cause.** Nothing remembered the failure, except the limit on how often a member may give up.

**Fix.** Until a mount succeeds, which each scrub tries, `status` does not count the copy, and after 15 s it is unfit. For this failure, which no app can cause, the limit is 15 s. A move waits while its target lacks a mount or its image.

**Cost.** If no node can mount, the lead goes round every 15 s.

**Tests.** `TestAMemberThatCannotMountItsCopyIsNoRedundancyAndGivesWayAgain`, `TestNoMoveGoesToACopyThatCouldNotRunTheApp`.

**Review.** An independent review made every mount fail for four minutes, and moved to a node that could not mount. Each command ended, and the service was redundant afterwards.
