# A follower's late dates hid writes

**Found by.** The archive's soak, and an independent test at 60fc4d91.

**How it showed.** A fork to a time before a failover lacked the writes that the next primary had received late.

**Cause.** A follower's date passed for the primary's.

**Fix.** Only the primary's own date [proves](../proving-a-restore.md) that a cut came after a time.

**Test.** `TestAFollowersLateDatesProveNothing`.

**Cost.** The moments that a crashed primary had not stored need `--force`.
