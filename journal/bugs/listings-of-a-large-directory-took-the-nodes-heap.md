# Listings of a large directory took the node's heap

**How it showed.** 150 threads listed a directory of 250,000 names, and the node grew by 2.9 GB. With only twelve, listing failed with `ENFILE`.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Each open directory got a copy of all its entries, and the bound on those was checked only after the copy had been made.

**Fix.** A handle keeps a cursor, and reads on from the last name. While the mount's handles hold few entries it reads 16,384 at a time, with their room reserved first, and keeps those that it
has passed, for `seekdir`. Otherwise it reads 64 at a time, and keeps no more.

**Cost.** A listing of a larger directory may show names that were added after it began, as on other file systems. Once a mount's handles hold 262,144 entries, a seek to one that has been
dropped counts from the start, and so is off by the names that have come or gone before it.

**Tests.** `TestListingsOfOneDirectorySucceedInBoundedMemory`, `TestAListingMissesNothingWhileEntriesGo`.

**Review.** An independent review read the cursor for skipped names, and listed and removed a directory of 20,000 while others searched it. It found nothing.
