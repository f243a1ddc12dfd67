# One service's open files failed another's writes

**How it showed.** Once apps had as many files open as the flusher may have descriptors, the next cut of any service on the node failed, and its primary restarted.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** One flusher keeps every mount's open files open, and nothing bounded their sum. Live readers took the node's own descriptors in the same way.

**Fix.** Each mount may keep 32, and more only while half of the limit is free. A pass opens and closes the rest one at a time. A reader or a standby that would need more stops.

**Cost.** While that half is taken, each further open file costs a round trip in every pass, at whichever service, and readers with more than 32 open files leave their reads to the primary.

**Tests.** `TestATenantsOpenFilesFailNoOtherTenantsWrites`, `TestOneServicesOpenFilesDoNotStopAnother`, `TestACutCoversFilesForWhichTheFlusherHasNoDescriptors`.

**Review.** An independent review found, by reading, one more way to take descriptors: each of an app's threads can have one file with several names kept open. Those may fill the limit to three quarters,
after which a mount that has 32 kept files fails such lookups with `ENFILE`. With the limit that the packaged unit sets, that takes over 100,000 threads.
That [has its own fix](one-apps-threads-failed-a-neighbours-lookups.md).
