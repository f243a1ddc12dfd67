# A restore after half a delete left instances stopped

**How it showed.** By reading: `restore NAME --force` opened the directory again, and the instances that an interrupted `delete` had stopped stayed so.

**Found by.** An independent review of the fixes to instances.

**Cause.** A restore in place replaces only the directory's group, and did not ask whether that had been closed.

**Fix.** It is refused, and says to finish the delete. A restore then brings back every instance.

**Cost.** A directory that has also lost its members cannot be asked. Each stopped key then needs its own restore.

**Test.** `TestADirectoryTellsOfADeletionThatHasNotFinished`, which does not reach the command.
