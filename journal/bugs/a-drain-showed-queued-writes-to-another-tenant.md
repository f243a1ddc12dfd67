# A drain showed queued writes to another tenant

**How it showed.** A name passed to another tenant through a catalog that had lost its record. A holder of the first tenant's
writes was drained, and the second tenant could then list them, with their bodies.

**Found by.** Reading, and then a test of the queue.

**Cause.** Only an orphaned write names its tenant when it is copied. A new holder takes any other for that of the name's present tenant.

**Fix.** A holder quarantines writes whose name another tenant has. `purge` erases them, but not while the name is contested.

**Test.** `TestADrainPassesNoWriteToAnotherTenantOfTheName`.
