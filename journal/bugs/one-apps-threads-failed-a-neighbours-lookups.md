# One app's threads failed a neighbour's lookups

**How it showed.** With enough threads that had each looked up a file with several names, one app made such lookups fail with `ENFILE` at every other service on its node.

**Found by.** A reviewer of the fix for [open files](one-services-open-files-failed-anothers-writes.md), by reading.

**Cause.** The flusher keeps such a file open for each thread, and all mounts shared its descriptors.

**Fix.** A mount that the shared flusher refuses starts a flusher of its own for those files, which has a whole limit to itself and ends with the mount.
Shares of one limit were the first idea. But a kept file cannot be taken back, so a few services could still have used them all up.

**Cost.** One more process for each such mount, and its start for one lookup. None unless three quarters of the shared descriptors are in use.

**Tests.** `TestOneAppsThreadsAndLinksFailNoNeighboursLookup`.

**Review.** An independent review found, by reading, at most one such process for each mount, which ends with it. The test had a data race of its own, now gone.
