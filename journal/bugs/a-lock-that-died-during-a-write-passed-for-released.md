# A lock that died during a write passed for one that was released

**How it showed.** A worker took a file lock, moved half of the coins and died, all while a write was running. The write succeeded and `health` failed, and a live reader showed 90 coins of 100.

**Found by.** Not recorded.

**Cause.** A lock that came and went during a write was taken for the write's own, so nobody asked for `health`.

**Fix.** The mount notes which process takes each write lock. At the first cut with no such lock held, the primary looks whether any of them has begun to exit, which the kernel shows before it frees their locks.
If so, and a file has changed, nothing more is shown until `health` has succeeded. With no `health`, snapshots stand in until the app's next start. If the owners are not all known, one is taken to have died.
Asking for `health` after every cut with a lock would not be enough: a supervisor can have recovered by then, and the cut would still hold the half.

**What remains.** A worker that dies while `health` stays good, or that gives up and lives on, is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** A read of `/proc` for each process that took a lock, at each cut. An app that starts a process for each write, and locks in it, shows each write one health check later, and under a steady stream of them its reads go to the primary.
So do all apps' on a kernel that cannot trace locks.

**Tests.** `TestALockedJobThatDiesDuringAWriteIsNotShown`, `TestAReaderShowsNoHalfOfALockedJobThatDiesDuringAWrite`, `TestCutsTellALockThatWasReleasedFromOneThatDiedWithItsOwner`,
`TestWithoutHealthALockThatWentWithItsProcessBarsLiveReaders`, `TestAProcessThatEndsAndHasChangedNothingAsksForNoCheck`.

**Review.** An independent review found two ways in which an app with no `health` lost its live readers for nothing, and both are fixed. A process that ended within 50 ms of the app's being ready, such as a migration, had been seen by no cut
when the dead were forgotten (`TestAProcessThatEndedAtTheLastMomentOfTheStartCostsNoLiveReaders`). Locks on more than 256 ranges made their owner unknown (`TestTheOwnerOfManyRangesIsStillKnown`).
By reading, the same cost still falls on an app that takes some 600 write locks with no cut between them, or whose first thread has ended.
Quaystall with no `health` kept its readers through checkpoints, a move, a power loss, and sleep. So it did beside nodes of 5eba9b2: `TestMidUpgradeReadersFollowAPrimaryOfTheOtherProgram`.
A second review read those two fixes for half-done work that they might let show, and found none: the dead are forgotten before the first write is admitted, and every record's owner is still noted.
It did find that [a lock can die with a child](a-lock-that-died-with-a-child-passed-for-released.md).
