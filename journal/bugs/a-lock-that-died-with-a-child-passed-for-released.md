# A lock that died with a child passed for one that was released

**How it showed.** A process takes a lock, forks, and closes its own descriptor. The child is killed, and the lock goes with it. Its taker lived, so nobody asked for `health` before a live reader was shown the child's half-done work.

**Cause.** A lock of `flock` or `F_OFD_SETLK` belongs to an open file, and the kernel does not say who closed that last.

**Fix.** If a write lock of `flock` goes with its file, or one of `F_OFD_SETLK` goes in any way, it is taken to have died if any descendant of its taker may have ended: one is exiting, one has ever been waited for, or `SIGCHLD` is ignored.

**What remains.** A parent that keeps its descriptor, and unlocks after its child has died, has given up and lived on. That is [the tenant's word](../../docs/consistency.md#readers), as is a worker that dies while `health` is not asked:
a child that leaves no trace, under `SA_NOCLDWAIT` or as a zombie on a kernel that lists no children, or a stranger that was sent the descriptor.

**Cost.** A process that uses such locks and has ever run another program to its end shows each write one health check later. With no `health`, snapshots stand in. Letting go with `LOCK_UN` avoids that, and SQLite's locks are not of this kind.

**Tests.** `TestALockThatWasLeftToAChildIsSeenToDieWithIt`, `TestChildrenAreNoReasonToDoubtALockThatTheyCannotHaveTakenAlong`.
