# A primary that kept failing flooded the catalog

**How it showed.** Eight services whose apps ended their primaries wrote more to the catalog than their tenant's allowance, with no call of the tenant's.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Such a primary was handed round its group without end, and each new leader writes the service's record.

**Fix.** A member hands over for that reason once in five minutes, as it does for an app that keeps failing.

**Cost.** A primary that is handed back to a member at which it cannot run stays there for up to five minutes, [unless it is the mount that fails](a-copy-that-could-not-be-mounted-passed-for-sound.md).

**Test.** `TestAFailingAppCannotFloodTheCatalog`.

**Review.** An independent review read the fix for races and for other ways round it, ran its test, and found nothing.
