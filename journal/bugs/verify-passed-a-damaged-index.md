# `verify` passed a copy whose index was damaged

**How it showed.** After 64 bytes of an index were overwritten, `verify` called the copies identical. That copy could
not be opened after a restart.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** The digest took the tree from memory, and the blocks from the kernel's cache.

**Fix.** `View.Audit` first reads the index and the blocks from the disk, as the scrub does.

**Tests.** `TestAScrubFindsRotBehindTheCache`, in its cases `audit`.

**Cost.** `verify` reads each copy twice.
