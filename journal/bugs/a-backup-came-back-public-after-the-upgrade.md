# A backup came back public if its service was deleted before the upgrade

**How it showed.** A service was backed up, made private, and deleted before `upgrade finish`. The restore of that backup made it public with no warning.

**Found by.** Reading [an earlier fix](a-deleted-service-came-back-public.md).

**Cause.** Tombstones keep `private` and `sites` only from cluster version 4, and one without them was taken to say that the service had neither.

**Fix.** A node now says that they are unknown. The command warns, and goes on only if it is confirmed. After `upgrade finish` a node refuses a client that has not asked. Until then, a client or a cluster of 0.3.0 restores as it always has. To write the field earlier would not have helped deletions by 0.3.0.

**Cost.** A script that restores such a service's backup needs `--yes`.

**Tests.** `TestADeletionInMidUpgradeLetsNoBackupComeBackPublicUnasked`, `TestOnlyANameThatHasServedCanHaveLostItsSafeguards`, `TestWhatARestoreNeedsIsRecordedOnceTheClusterIsUpgraded`.
