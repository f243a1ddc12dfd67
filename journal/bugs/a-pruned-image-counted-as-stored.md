# A pruned image counted as stored

**Found by.** The project's own reading, and then an independent test at 60fc4d91.

**How it showed.** A deploy found its image in the store just as a pruner removed it. A second look after 90 s helped only if the leader stayed.

**Cause.** Neither side could see the other.

**Fix.** The pruner announces the removal before it looks for uses. The archiver stores its use before it looks for announcements, and waits for one.

**Test.** `TestAnImageThatIsBeingRemovedDoesNotCountAsStored`.

**Cost.** One more listing for each release.
