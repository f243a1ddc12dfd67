# A job's lock passes for a lifelong one, if it is held as the app becomes healthy

**How it showed.** Snapshots stood in for live readers, and were given a cut from the middle of that job.

**Found by.** An independent review of [the fix for locked jobs](a-locked-job-was-shown-half-done.md), by reading.

**Cause.** Until it is let go, such a lock looks just like the one that bbolt keeps for life.

**Tried.** Counting no lock as lifelong. The test below passed, but a store like that then had no quiet cut for its readers,
and `TestSnapshotsStandInOnlyUnderALockThatIsKeptForLife` failed. Going by a lock's age was the earlier bug.

**Fix.** That attempt, [at that price](../hiding-work.md).

**Test.** `TestNoReaderIsShownHalfOfAJobThatHasHeldItsLockSinceTheStart`.
