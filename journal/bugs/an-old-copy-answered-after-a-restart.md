# After all members had restarted, an old copy answered before it had caught up

**Found by.** An independent test of the core under faults at 0b975d79. A restored backup served weak reads from its old disk for 3 s.

**Cause.** A member's goal for catching up was the commit in its leader's first ping. A leader that has just restarted knows only the commit on its disk, which lags.

**Fix.** Only a commit of the leader's own term is a goal.

**Cost.** After such a restart, a copy begins to answer a ping later, which is about 200 ms.

**Test.** `TestAnOldCopyIsAdmittedAfterARestartOnlyOnceItHasCaughtUp`.
