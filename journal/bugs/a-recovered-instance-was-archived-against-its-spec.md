# A recovered instance was archived against its service's spec

**Found by.** An independent test of the operator's tools at 73141ac5.

**How it showed.** A deploy set `archive: none` while one node was down, and the other two then lost their disks. The service and an instance were recovered. The instance uploaded its state and each new write.

**Cause.** An instance's recovery kept the safeguards of its row, which had gone back with the directory. No sweep follows a directory's recovery.

**Fix.** It takes `private`, `sites` and `archive` from its service's record, and gets a release of its own if the copy differs in those.

**Cost.** The recovery of an instance reads the catalog, and fails before it changes anything if it cannot. Its plan does not name the releases that its row has forgotten.

**Test.** `TestARecoveredInstanceIsArchivedAsItsServiceSays`.
