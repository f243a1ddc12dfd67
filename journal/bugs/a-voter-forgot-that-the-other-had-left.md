# A voter forgot that the other had left

**How it showed.** In one seed of the simulation, with f = 0. The leader committed the other voter's removal, and that member said that it was removed and gave up its log. Its machine was then wiped.
The leader crashed before its disk knew of the commit, and waited for the other's log until `recover`. Nothing was lost.

**Found by.** The simulation.

**Cause.** A commit is on no disk at first. The notice of a removal waited for a sync, but the member took any word of the commit for final: the answer to its progress,
a commit in an append, a pre-vote, an inquiry's findings, or its own count of acknowledgements as a leader.

**Fix.** At the receiver, so that no path can be missed. A member that learns of its removal stops at once, as before. It keeps its log and its copy, and does not say that it is removed,
until a voter of that configuration sends it in a message that has waited for the disk: a notice of removal, or a report. It asks for one.

**Siblings.** With f of 1 or more the same window cost one of the f faults, and it is closed by the same rule. No write could be lost: the commit of a removal shows that f+1 of the voters that stay have all before it.

**Cost.** A removal takes up to one sync and one round trip longer. A former member that can reach no present voter keeps its copy until it can. No format changes.

**Tests.** `TestAMemberIsRemovedOnlyOnceTheVotersCannotForgetIt`, and the seed in `TestALoneVoterOutlivesForgettingThatTheOtherHasLeft`.
The simulation used to wipe a node as soon as the others knew of its removal in memory. It now waits until the node has said that it is removed, or the removal is on a member's disk or in the catalog.

**Review.** An independent review read it for a leaver that restarts, is added again, or reaches only old voters or none, and found no fault. Both tests still fail without the fix, under the simulation's new rule.
