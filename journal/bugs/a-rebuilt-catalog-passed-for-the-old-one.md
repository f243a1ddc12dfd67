# A rebuilt catalog passed for the old one

**How it showed.** A member of the catalog was revoked, and the catalog was then rebuilt. No service's record was written back, though its leader ran,
and a node with a new disk went on answering 404 for it. That happened in two of four runs.

**Found by.** A tester of other fixes.

**Cause.** A mirror that reconnects reads nothing again if etcd has its last record, with the same revision. That record was the revocation. Each node wrote it back, so it came to have
several low revisions, and one was its old one. No mirror noticed the loss.

**Fix.** The mirror also compares etcd's ID for its cluster, which each rebuild changes, and how many times that record has been written.

**What is left.** A catalog that is restored from its directories keeps its ID. It still passes if, before a mirror reconnects, that mirror's last record is written again just as it was, at the very same revision.
`TestARestoreIsNoticedThoughTheLastRecordHasItsOldRevision` shows that, as an expected failure. A node that restarts reads everything again.

**The attempt.** A mirror that reads the whole catalog whenever it reconnects passes that test. It was not kept, since by reasoning a large fleet would then overwhelm a catalog that had only faltered.
Untried: each member could write a random record as it starts, before it answers any node, and a mirror could compare that too.

**Tests.** `TestARebuildIsNoticedThoughTheLastRecordHasItsOldRevision`.
