# A job that held its lock for over three seconds was shown half done

**How it showed.** With `readers: live`, snapshots stood in during a job of 8 s, and linearizable reads showed a mixed list.

**Found by.** An independent test of reads at 60fc4d91.

**Cause.** Any lock that lasted three seconds was taken for one that the app keeps for life.

**Fix.** The primary records the locks that its app holds as it becomes healthy. Under any other write lock, no cut is quiet.

**Cost.** A store that takes its lasting lock only later gets no readers under `live`, and needs `snapshot`. With `snapshot` no locks are watched, so readers still show what a crash would leave of a job.

**Test.** `TestSnapshotsStandInOnlyUnderALockThatIsKeptForLife`.
