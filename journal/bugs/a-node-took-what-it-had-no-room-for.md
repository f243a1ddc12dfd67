# A node took what it had no room for

**How it showed.** By reading. A tenant's copy was begun at a node that then stopped it for the tenant's share. A node at the memory limit of its control group went on taking members.

**Found by.** Not recorded.

**Cause.** The room that a node reported left out that a tenant may hardly grow on a disk with under 1 GiB free, and the planner did not hear of it at all. Only the machine's memory was read.

**Fix.** The report allows for that rule, and the planner passes over a node that has said that it has no room. The least of the machine's memory and each limit above the node counts.

**Cost.** On such a disk, a tenant's copy of over 32 MiB goes only to a voter.

**Tests.** `TestACopyThatIsPromisedRoomIsNotStoppedForItsTenantsShare`, `TestThePlannerHearsThatANodeHasNoRoomForItsService`, `TestANodeDeclinesMembersNearTheMemoryLimitOfItsControlGroup`.

**Review.** An independent review only read this. Cached files do not count as used, and a group without a limit changes nothing, in either version of control groups.
