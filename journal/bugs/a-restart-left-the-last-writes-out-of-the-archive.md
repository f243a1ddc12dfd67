# A restart left the last writes out of the archive

**Found by.** The project's own reading, and then an independent test at 60fc4d91.

**How it showed.** With the store down, 20 s of writes before a restart of the members could never be restored.

**Cause.** A restart begins a timeline, and nobody finished the old one.

**Fix.** The new timeline's leader stores the rest of the old one's log, if that is of its own history.

**Test.** `TestTheLogFromBeforeARestartIsArchived`, `TestACrashDuringTheBaseAfterARestartLeavesNoGap`, `TestAnotherHistoryIsNotAddedToATimeline`.

**Cost.** A few more requests to the store for each new leader.
