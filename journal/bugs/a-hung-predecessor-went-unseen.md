# A hung predecessor went unseen

**How it showed.** On a busy machine `TestOnlyTheMountsOfTheDirectorysDeadNodeAreAborted` once hung for good, with a killed node whose mount had not been aborted. A real node would have failed to start, and succeeded at a later try.

**Found by.** `TestOnlyTheMountsOfTheDirectorysDeadNodeAreAborted`, which hung once.

**Cause.** The holder of a directory is looked up in `/proc/locks`. The kernel gives that in pieces, and skips a lock if an earlier one goes between two of them. That this is what happened is inferred: a second call freed the same processes, and the test below shows the skipping.

**Fix.** While the directory is held and no holder is listed, the list is read again, up to 64 times.

**Cost.** None.

**Tests.** `TestAHolderIsFoundThoughOtherLocksComeAndGo`.

**Review.** An independent review read it. A lock on another file system with the same inode number can still end the search early, which costs one failed start as before.
