# A drain forgot a queued route that had gone

**How it showed.** By reading. A deploy removed a service's last queued route, and a holder was down. `node drain` said that this node held nothing, though writes may still have been waiting there.

**Found by.** Not recorded.

**Cause.** It spoke only of services whose present spec has such a route.

**Fix.** If the node cannot say what it holds, the release history counts too. So does a service whose history cannot be read.

**Cost.** The drain of a dead node exits 1, and `remove` warns, until ten more releases have passed. One that is older than that is forgotten.

**Tests.** `TestADrainOfADeadNodeTellsOfAServiceThatHadQueuedRoutes`.

**Review.** An independent review read the fix and the code around it, and found nothing.
