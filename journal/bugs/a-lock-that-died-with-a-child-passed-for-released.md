# A lock that died with a child passed for one that was released

**How it showed.** A process takes a lock, forks, and closes its own descriptor. The child is killed, and the lock goes with it. Its taker lived, so nobody asked for `health` before a live reader was shown the child's half-done work.

**Found by.** The second reviewer of the fix for [a lock that died during a write](a-lock-that-died-during-a-write-passed-for-released.md).

**Cause.** A lock of `flock` or `F_OFD_SETLK` belongs to an open file, and the kernel does not say who closed that last.

**Fix.** The kernel counts the exits of all a container's processes, as it counts [their faults](a-workers-crash-was-missed.md). If any has ended around the time of such a lock, and a file has changed, the lock is taken to have died.

The first fix looked in `/proc` for traces of the taker's children. It missed a parent that unlocks after its child has died, a child that leaves no trace under `SA_NOCLDWAIT`, and a process that was sent the descriptor. The count needs none of those guesses.

**Cost.** An app that uses such locks shows a write one health check later if any of its processes has just ended. With no `health`, snapshots then stand in. Before Linux 6.16 the end of a thread counts too. SQLite's usual locks are not of this kind.
Each container has one more counter, and a primary with live readers reads it at each cut.

**Tests.** `TestAReaderShowsNoHalfOfAWorkerThatDiedUnderItsParentsLock`, `TestTheEndOfAnyProcessCountsBesideALockThatCanBeShared`, `TestEveryExitIsCountedThoughItLeavesNoTrace`, `TestALockThatAChildCanInheritIsShared`.

**Review.** An independent review read what happens on a kernel that cannot count exits: each change under such a lock is taken to have lost a process, so it waits for `health`, or snapshots stand in. The count's own test is skipped there.
