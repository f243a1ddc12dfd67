# In mid-upgrade, `start` left an instance stopped

**How it showed.** An instance had kept an older release, and its primary was at a node of 0.3.0. After `stop` and
`start` it stayed stopped.

**Found by.** An independent review of the fixes to releases.

**Cause.** That program refuses to start one instance by itself.

**Fix.** Until the upgrade is finished, the sweep sends an ordinary start.

**Tests.** `TestInMidUpgradeAStartIsOneThatThePreviousReleaseTakes`.

**Cost.** None.
