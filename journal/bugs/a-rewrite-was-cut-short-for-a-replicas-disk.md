# A file that was saved again in place was cut short for a replica's disk

**How it showed.** An app had one file of 300 MiB. Something else filled its backup's disk to 150 MiB free, and its witness had 560 MiB, too little for a copy. The app truncated the file and wrote it again. It got `ENOSPC` at 291 MiB, with 3 GiB free at the primary, and the short file was committed. At 6258d9af the save succeeded.

**Found by.** An independent test of the fixes at aeb25458.

**Cause.** The bound on a job's growth counted from the last size at which the replicas had room. The truncation lowered that size, so the rewrite passed for growth.

**Fix.** It counts from the largest size at which they have had room.

**Cost.** A job can grow back to a former size, though something else has since taken that room at the replicas.

**Tests.** `TestAFileCanBeSavedAgainInPlaceThoughAReplicasDiskHasFilled`.
