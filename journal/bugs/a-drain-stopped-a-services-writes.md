# A drain stopped a service's writes

**How it showed.** A primary's node was drained while its f+1 backups all had under 256 MiB free. The primary was to go to one of them, which takes no writes, though another node had room.

**Found by.** Not recorded. It was a known cost of the earlier fix.

**Cause.** That was [the cost of an earlier fix](a-primary-was-passed-to-and-from-a-full-disk.md): a drain waited for a better copy only if the group needed another anyway.

**Fix.** A primary that works is never handed to such a copy. One more copy is made at a node with room, if `copies` allows.

**Cost.** If there is no such node, or `copies` is used up, the drain waits and in the end fails, and the service goes on.

**Tests.** `TestADrainWhoseBackupsAreAllFullGoesToANodeWithRoom`.

**Review.** An independent review let a disk go to and fro across 256 MiB for five minutes, beside a draining copy with room and a third that was full. There were at most two handovers. It found that [a primary which filled up afterwards stayed where it was](a-full-primary-stayed-though-a-node-had-room.md).
