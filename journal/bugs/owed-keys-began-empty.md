# Keys that a restore still owed began empty

**Found by.** An independent test at 168e7f81.

**How it showed.** A restore of a whole service was killed. After the `start` that `status` advised, most keys began empty and took writes.

**Cause.** Only the stop kept clients from those keys. The directory listed them, but only for a later restore.

**Fix.** The directory refuses such a key, and `status` counts them. A forced restore in place to before a deletion, which dropped the list, now writes it too.

**Cost.** A key whose archive is lost gets 503 until `recover`. The directory's leader keeps the list in memory.

**Tests.** `TestNoKeyBeginsEmptyWhileARestoreOwesIt`, `TestARestoreInPlaceToBeforeADeletionOwesTheKeysOfThatTime`.
