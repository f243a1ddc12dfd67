# Files that were already stored could exhaust a node's memory

**How it showed.** By reading: an import, a restore, or several large services that woke together could each take up to 2 GiB for names, whatever the node had.

**Found by.** The project's own review, as what was left of [an earlier bug](one-services-files-ended-small-nodes.md).

**Cause.** Only an app's growth asked the node's account.

**Fix.** A volume reports its names as they arrive from an index, a tar or the archive, and `namememory.Load` ends that with an error that names the memory. Loads that run at once count against each other.
A copy opens while all names fit half of the node's memory, since garbage takes the rest. A new state must fit two fifths, so that it opens again later.
A refused copy is not called damaged, and is not read again until that much would fit.

**Cost.** A member whose copy does not fit takes no part until it does. A node with swap, or a low `GOGC`, might have held more.

**Tests.** `TestANodeRefusesByNameAStateThatWouldExhaustItsMemory`, `TestStoredNamesAreAdmittedWhicheverWayTheyArrive`, `TestCopiesThatOpenAtOnceShareHalfOfTheMemory`.
