# A shutdown with no successor skipped `stop_grace`

**How it showed.** At f = 0, what an app writes after SIGTERM was missing once its node had restarted.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The grace was a step of the handover, and there was nobody to hand over to.

**Fix.** A member whose last attempt at a handover fails drains its primary, gives the app its grace, and commits what it wrote (`WindDown`).

**Cost.** Such a shutdown waits for running writes, as a handover does. It takes up to twice the grace longer, and 10 s more if no quorum is left to commit.

**Tests.** `TestKioskGetsItsGraceWhenItsNodeShutsDown`.

**Review.** An independent review found two more ways to lose the grace, and closed them (`TestKioskGetsItsGraceWhateverAShutdownInterrupts`). A shutdown killed an app that was in its grace for the sake of sleep, and would have waited
only seconds for the grace of a move or a deploy. It now waits for as long as that may take. And one write that would not finish cost the app its grace, which it now gets with that write still running.
A second review read those changes, and ran their tests repeatedly on a busy machine. It found nothing.
