# A delete erased writes that were not archived

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** Beside a slow store, 51 of 59 acknowledged writes were gone after `delete` and a restore. With the store down it only warned, and for instances it did not even do that.

**Cause.** The command flushed while the service still took writes, and only the service's own group. The node erased whatever the result.

**Fix.** The node flushes, retires and flushes again, for each instance too, and looks in the store for what a restore needs. Any failure refuses the deletion unless it is forced.

**Test.** `TestADeletionErasesNoWriteThatTheArchiveLacks`, `TestNoFailureLetsUnarchivedWritesBeErasedInSilence`.

**Cost.** A deletion waits for the store, and opens every sleeping instance's copy.
