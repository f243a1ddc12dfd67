# A lease outlasted a stopped clock

**How it showed.** In the simulation a leader is paused with a lease, and its clock stands still. Another is elected and commits writes. The first wakes, and confirms a read.
A copy would likewise answer beyond its staleness bound.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Both are timed on `CLOCK_BOOTTIME`. That runs through a pause of the process and a suspend of the machine, but a hypervisor can stop it.

**Fix.** `bootclock.Gaps` notices that the wall clock has jumped ahead of the boot clock. A lease that was asked for before that is not relied on, and the jump counts
as time against a staleness bound. Promises not to vote still run on the boot clock alone, so a step can end nothing early that another node relies on.

**What is not fixed.** If the wall clock stops too, and is set only later, a read in the rest of the lease's 480 ms can be stale. The guest cannot tell that pause from none, so only a message can help.

**Doing without leases** was tried, with `leaseDuration` at zero and an ask each millisecond. A read is then confirmed only by an ask that came after it.

- The random simulations pass, as do the older tests of `group` and `driver`. `TestALeaseAnswersReadsAndIsNotRenewedWithoutThem` fails, and so does
  `TestAnEntryThatTakesAMinuteToArriveUnseatsNobody` ("time has stopped", not traced). Clusters and planted bugs were not run. `TestAPausedLeaseholderAnswersNothingStale` and `BenchmarkConfirm` speak of leases.
- Every linearizable read, every answer of the primary's that follows no commit, and each piece of such a stream would wait a round trip to the nearest quorum, as a write does.
  The README's 2.02 ms beyond the network's wait, and the `linearizable` figures in docs/performance.md, rest on leases. That was not measured.
- `bounded-staleness` is a promise about time, and would still need a clock.

**Cost.** Two more readings of a clock for each read. After a step ahead, reads wait once for a new lease: up to 120 ms and a round trip. A cut-off copy gives up its staleness bound early, by that step.

**Tests.** `TestNoLeaseOutlastsAStopOfTheBootClockThatTheWallClockShows`, `TestAStepOfTheWallClockCostsOnlyANewLease`, `TestAJumpOfTheWallClockCountsAgainstAStalenessBound`, `TestALeaseRunsOutDuringAPause`.
Expected to fail: `TestALeaseRunsOutWhileAllOfAMachinesClocksAreStopped`.

**Review.** An independent review read it for reads that wait for good after a step, and for gaps that a busy machine or slewing makes up, and found none. It found that [writes rest on that clock too](a-write-ran-again-after-a-clock-had-missed-time.md).
