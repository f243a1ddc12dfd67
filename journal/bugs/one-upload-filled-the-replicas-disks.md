# One upload, or a job, filled the replicas' disks

**How it showed.** The primary had 4 GiB, and two other sites 768 MiB each. An upload of 900 MiB got 200. The backup left its group, the log filled the witness, and even a `DELETE` and a neighbour's writes were refused. A background job did the same.

**Found by.** An independent test of the core at 6258d9af.

**Cause.** The replicas' room was heeded only once the state had grown past it, and only for requests.

**Fix.** A body of over 32 MiB is refused if too few members have room for it. An app that grows by 96 MiB after they have run short gets `ENOSPC`, as it does for the primary's own disk.

**Cost.** Such a body counts twice, as at the primary, even if the app would not keep it.

**Tests.** `TestAnUploadThatFitsNoReplicaIsRefused`, `TestAJobIsStoppedBeforeItFillsTheReplicasDisk`.
