# Cut-off sites went on queueing by a spec that a deploy had replaced

**How it showed.** A deploy made a queued route an ordinary one, or gave up two sites, while those were cut off. It succeeded. They went on answering 202, and stored new writes outside the spec's `sites`.

**Found by.** Two testers, of the operator's tools and of every promise, each on real processes.

**Cause.** A deploy waited for every node only if a cut-off site could answer *reads* alone. Such a site also answers queued writes alone.

**Fix.** It now waits too if the old spec queues anything, and the new one changes the routes or who the caller is, or gives up a site.

**Cost.** Such a deploy exits 4 while any node is down. Its release is serving all the same.

**Tests.** `TestWhenASiteThatHasNotHeardMayUndercutARelease`.
