# A clean restart on a slow network stopped a service

**How it showed.** One of three sites was down. Another node restarted cleanly, and reached the third only after a few seconds. The service never had a primary again.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A member gave up the claim of its clean stop if a holder of the proof was silent for 2 s. Without the claim it needed a leader or all voters, and could have neither.

**Fix.** It gives up for slowness only if it has seen a leader, which can give it a new ID. Otherwise there is nothing to gain, since a recovery would need the holders too.

**Cost.** None.

**Review.** An independent review found that the claim was still given up for a leader that had answered once and was then lost. It is now given up only while that leader is up (`TestAClaimOutlastsALeaderThatWasSeenOnce`).

**Tests.** `TestACleanRestartSurvivesASlowNetworkWhileOneSiteIsDown`, `TestACleanRestartOutlastsAShortOutageWhileOneSiteIsDown`.
