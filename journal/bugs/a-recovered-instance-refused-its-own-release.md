# A recovered instance refused the release that it ran

**How it showed.** An instance was restarted alone, and recovered from a copy that lacked the restart. Its history then refused the service's current release.

**Found by.** An independent review of the fixes to instances, by reading.

**Cause.** The recovery's release had an origin of its own, so the service's looked like one that the instance had left behind.

**Fix.** If it runs just what the copy ran, it keeps that origin.

**Test.** `TestARecoveredInstanceThatLostOnlyItsRestartIsOnItsServicesRelease`.
