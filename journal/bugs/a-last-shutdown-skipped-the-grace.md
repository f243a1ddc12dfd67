# A shutdown with no successor skipped `stop_grace`

**How it showed.** At f = 0, what an app writes after SIGTERM was missing once its node had restarted.

**Cause.** The grace was a step of the handover, and there was nobody to hand over to.

**Fix.** A member whose last attempt at a handover fails drains its primary, gives the app its grace, and commits what it wrote (`WindDown`).

**Cost.** Such a shutdown waits for running writes, as a handover does. It takes up to twice the grace longer, and 10 s more if no quorum is left to commit.

**Tests.** `TestKioskGetsItsGraceWhenItsNodeShutsDown`.
