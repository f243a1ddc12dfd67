# A deleted service's restore went back to a store that its owner had left

**Found by.** An independent test of the operator's tools at 73141ac5.

**How it showed.** A service with `sites` and `archive: {}` moved to a store of its own, and was deleted. After a restore to a time before the move, its state and its new writes went to the cluster's store again.

**Cause.** The last release in the store that was read gave the `archive`. The tombstone's was used only for a spec with `sites` and no such key.

**Fix.** If that release may not be the last, the tombstone's `archive` replaces its own, [as for a backup](a-backup-brought-back-its-old-archive.md).

**Cost.** The former store lacks the secrets of the last one, so `--secrets` must give them.

**Test.** `TestADeletedServiceDoesNotGoBackToAStoreThatItHadLeft`.
