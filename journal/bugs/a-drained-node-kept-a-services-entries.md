# A drained node kept a service's entries

**How it showed.** In the scenario `erasure`, a write's body was still in a node's log a minute after `node drain` had said that the node holds nothing. On an idle node it would have stayed for good. So did the queued writes that it had delivered or handed on.

**Found by.** The black-box check, in `erasure`, which somebody who wrote none of the product had added.

**Cause.** Only the removal of a log began a purge. A member that leaves empties its log and keeps it, for the sake of its last configuration.

**Fix.** A node that is drained, or is outside a service's `sites`, purges its shared log or its log of queued writes whenever that service's log is empty and its entries are still on the disk. The log itself knows that, so no failure or restart can make it forget.

**Cost.** Such a node rewrites the entries of the members that have yet to leave, at 16 MiB a second and for an eleventh of the time. Like a deletion's, the purge follows the command by some seconds.
A member that leaves a node for any other reason still leaves its entries there, until later ones push them out.

**Tests.** `TestADrainedNodeKeepsNoneOfAServicesData`, `TestADrainedHolderKeepsNoWriteOnItsDisk`, and the scenario.

**Review.** An independent review found no way for the purge to lose data: it only copies live records, as after a deletion, and the log's model test now asks for it amid crashes and failed operations.
A leaver that must keep its log has entries, so none is dropped. It found two ways in which data stayed. A node remembered that it had asked for the purge, so one failed write of its queue's log cancelled that until its next start
(`TestADrainedHolderKeepsNoWriteThoughItsDiskFailsOnce`). And a site that a deploy had taken out of `sites` purged nothing (`TestASiteThatASpecHasGivenUpKeepsNoneOfItsData`, `TestASiteThatASpecHasGivenUpKeepsNoWriteOnItsDisk`).
Logs that are set aside are not purged by a drain, which says that the node has them.

A second review read that change for lost entries, for a purge that never ends or that follows every move, and for writes that arrive during one, and found none. A log asks again only once it has had new entries, and the rest between purges still applies.
