# A write with no key, or a schedule, committed half of a start

**How it showed.** An app removes its save as it starts. The removal committed in mid-start, and a failover or a move then lost the save. It took a write with no key at a gateway that had been quiet,
the first start after a power cut of a service with any `schedule`, or a job that fell due in an overdue start.

**Found by.** Independent tests at 168e7f81.

**Cause.** Only the app's own writes were kept from asking for a cut. A stale key's refusal, a job's record and some twenty other callers still got one, and each had to remember not to ask.

**Fix.** [The pipeline itself withholds every cut in a start](../uncut-starts.md#who-may-cut-a-start), unless the app waits for one. A job no longer gives up its time for a start that is only overdue.

**Cost.** A stale key's refusal and a job's record wait for the app, as writes do. An app that has exited starts again only once its last writes are sealed.

**Tests.** `TestNoSealFallsInAStartWithoutACall`, `TestNothingButACallHasAStartCut`, `TestAnAmendmentCommitsBetweenTwoStartsThatHang` and `TestAJobWaitsForAStartThatIsOverdue`.
