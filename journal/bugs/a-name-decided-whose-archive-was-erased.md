# A name decided whose archive was erased

**Found by.** Independent tests of the archive and of tenants at 60fc4d91.

**How it showed.** A new service's short `keep` erased a deleted namesake's archive. After a lost catalog, one tenant could erase another's.

**Cause.** Pruning, expiry, erasure and listing went by name alone.

**Fix.** Each goes by the tenant and the `keep` in the timeline's own releases.

**Test.** `TestADeletedServicesArchiveStaysForItsOwnKeep`, `TestATenantLeavesAnothersArchiveOfItsNameAlone`.

**Cost.** They read one release of each timeline.
