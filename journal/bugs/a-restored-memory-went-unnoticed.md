# A restored memory went unnoticed if its peers had restarted (partly open)

**How it showed.** A voter that was put back with its memory elected a leader that lacked a confirmed write. Former voters that were put back erased their last writes, if their departure was no longer recorded.

**Found by.** Those tests' predecessors, and a review of 168e7f81.

**Cause.** Only a peer's running process could expose a restore, and a missing record of a departure counted as a harmless one.

**Fix.** Nodes [compare boot clocks](../restored-memory.md#kept-compare-boot-clocks), and a former voter with no record is quarantined. That page has what is left.

**Cost.** On a guest that announces no restores, a hypervisor's pause that stops the clock counts as a power cut.

**Test.** `TestABootClockThatSlipsAgainstARestartedPeersEndsTheProcess`, `TestFormerMembersWhoseDepartureIsForgottenKeepTheirWrites`. `TestAVoterWhoseMemoryIsRestoredUnseenLosesNothing` is still an expected failure.
