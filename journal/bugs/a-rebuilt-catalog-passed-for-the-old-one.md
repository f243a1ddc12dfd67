# A rebuilt catalog passed for the old one

**How it showed.** A member of the catalog was revoked, and the catalog was then rebuilt. No service's record was written back, though its leader ran,
and a node with a new disk went on answering 404 for it. That happened in two of four runs.

**Found by.** A tester of other fixes.

**Cause.** A mirror that reconnects reads nothing again if etcd has its last record, with the same revision. That record was the revocation. Each node wrote it back, so it came to have
several low revisions, and one was its old one. No mirror noticed the loss.

**Fix.** The mirror also compares etcd's ID for its cluster, which each rebuild changes, and how many times that record has been written.

**A later fix.** A catalog that is restored from its directories keeps its ID, and still passed if that last record was written again just as it was, at the very same revision.
A restore restarts every member. So each now stores a random record before the first write that it passes on, and the mirror compares that too.
To read the whole catalog at every reconnection would also do, but a large fleet would then overwhelm a catalog that had only faltered.

**Cost.** One more read when a mirror reconnects, and one write when a member starts. Nodes of 5eba9b2 log that they ignore that record, and members of that version store none.

**Tests.** `TestARebuildIsNoticedThoughTheLastRecordHasItsOldRevision`, `TestARestoreIsNoticedThoughTheLastRecordHasItsOldRevision`.

**Review.** A full catalog has no room for the random record. On real processes, a group and all members of such a catalog restarted twice, and the group took writes each time.
