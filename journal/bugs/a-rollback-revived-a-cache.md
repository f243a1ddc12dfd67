# A rollback revived a cache

**Found by.** An independent test at 168e7f81.

**How it showed.** After a new image, a write and a rollback, linearizable reads gave the value from before the write, and the next write built on that.

**Cause.** A layer is named by its image, so it came back as it had been left, beside a later `state`. Files that `scratch` had covered for a while came back likewise.

**Fix.** A layer that was left as holding no data is set aside, as are files that `scratch` has covered. One that `--force` left comes back only if no other file has changed since, or with `--force`.

**Cost.** Such a rollback starts without a warm standby. The test's first deploy is now refused for its cache, so a copy of it was run that adds the printed `scratch` line and keeps its check.

**Tests.** `TestARollbackBringsBackNoOldCacheBesideNewerData`, `TestStaleFilesDoNotComeBackUnasked`, `TestWhatScratchHasCoveredDoesNotComeBackWithoutIt`.
