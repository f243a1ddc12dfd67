# A link from a scratch directory failed an import

**How it showed.** With `scratch: [tmp]`, and `uploads/photo` a hard link to `tmp/photo`, `deploy --import` failed.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** A file's bytes travel under its first name, and the node skipped that one.

**Fix.** Whoever packs a directory leaves out what is in its scratch directories, also for an image and a seed.

**Tests.** `TestAFileThatAlsoHasANameInScratchIsImported`. Its case with the whole tar, which only a client of 0.3.0 still sends, is expected to fail:
the node would have to keep all scratch files until the stream ends, in case a link follows.

**Attempt at that case.** The node imported everything, and then emptied the scratch directories. The test passed. But scratch files then count against the quota:
2 MiB of them failed an import into 1 MiB, which succeeds today. That would break more imports than it mends, so it was not kept.

**Cost.** None.
