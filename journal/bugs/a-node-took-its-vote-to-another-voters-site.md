# A node took its vote to another voter's site

**How it showed.** A witness's node was restarted with the primary's `--site`, and no site was spare. The two went on committing by themselves.
That site was lost, and five acknowledged writes with it.

**Found by.** A tester of the operator's tools.

**Cause.** A member whose node has moved to another member's site is replaced, but votes until then, which may be for ever.

**Fix.** A node registers at another site than its record's only if no other node is there, or if it is drained and no service's record lists it.
One whose cache has another site starts no member until the catalog has agreed. One without a cache has no peers until then.

**Cost.** A change of site needs the catalog, and a drain unless the site is new. So to rename a site of several nodes, all but the first must be drained.

**It showed again** when a node's disk and the catalog's data were both lost. On real processes, such a witness was started at the primary's site, and the two acknowledged writes with the third voter down.
To write back every node's record cured that only if another node reconnected first, and listed nodes again that were gone for good.

**The second fix** is in the group, whose configuration has each member's site. A member without a vote whose node is at another site reports neither that it has caught up nor a checkpoint.
So it gets no vote, and counts as no site's copy, until a leader has recorded the new site, which it does only if no other member is there. That also covers a member that a stale mirror has added at a site which it has left.
In a recovery such a node answers the others, but does not take its own vote back if another voter is at its site, or if its log is lost and the others are a quorum.
Mirrors also note the sites of the nodes that a catalog has lost, under one key that lists nobody. So the node still exits and says why, if any other has reconnected first.

**Its cost.** No message changes. A member that crashes as it moves waits a moment longer for its vote. With no spare site, the service has a voter too few until the node is put back, and `status` says why.
A mirror that missed a change of site can make a node with a new disk exit, until a later mirror has reconnected. A node that runs 5eba9b2 checks nothing.
As a primary it records no new site either, so an upgraded node that has moved, and has no proof of a clean stop, gets no vote until the primary's node is upgraded too.

**Review.** On real processes, the second fix stopped a service for good in two cases that 5eba9b2 came through. After a power cut, the nodes at a, b and c were started at x, a and b, and two refused to recover,
since the configuration still had a voter at their sites. And the only copy among the voters crashed and returned at a new site, which only a primary could have recorded. Now a voter that the catalog lists elsewhere
is in nobody's way, and a leader without a copy records the site itself (`TestAGroupRecoversThoughItsNodesHaveTakenEachOthersFormerSites`, `TestTheOnlyCopyGetsItsVoteBackAtANewSite`).
A move with f = 0, and a clean one in mid-upgrade, held.

**Review.** A second review stopped a service for good in three more ways on real processes, none of which stopped it before the second fix. The only copy moved to the site of a revoked member, or to one that a witness had just left.
Such a member now makes way: the configuration has it at `moving-NODE`, which `status` may show (`TestTheOnlyCopyGetsItsVoteBackAtAMembersFormerSite`, and `TestTheOnlyCopyGetsNoVoteBesideAWitness` for the limit).
And with f = 2 and four voters, two nodes with new disks and sites each left the recovery to the other (`TestTwoNodesWithNewDisksAndSitesDoNotLeaveARecoveryToEachOther`).
Two voters that had both moved to one site under 5eba9b2 recovered there after a crash, in two tries of five, and acknowledged a write by themselves. Now only the first by name does (`TestOnlyOneOfTwoVotersThatHaveMovedToOneSiteRecovers`).
A node that had moved to another voter's site under 5eba9b2 also kept its vote through a clean upgrade, with the same result. It now gives up its proof if the catalog lists both there (`TestACleanStopKeepsNoVoteAtAnotherVotersSite`,
and `TestACleanStopKeepsAVoteAtTheSiteOfAVoterThatIsNoLongerListed` for the limit). With no spare site, the service then pauses whenever another voter's node restarts.
One more case showed only in a test, and is mended too: a crashed copy needed the vote of a witness that had moved (`TestAWitnessThatHasMovedGetsItsVoteBackWithoutAPrimary`). The cost is that a witness that leads with a stale mirror may record a wrong site for another, which then waits for its vote.

**Review.** A third review looked for harm where no node has moved, and found none. On real processes it tried f = 0, 1 and 2, power cuts during drains within a site in mid-upgrade,
and clean restarts with a site and the catalog down. In a simulator patched to move nodes and to give them wrong mirrors, 400 seeds broke no rule of safety. But a leader recorded a new site only three times in them,
and nothing there acts as the primary that would, so they show nothing about how soon a group goes on.

**What remains** are two waits. If the witnesses cannot reach the catalog, an only copy that has crashed and moved waits until they can (`TestTheOnlyCopyGetsItsVoteBackThoughNoMirrorHasItsNewSite`).
A leader of 5eba9b2 records no site (`TestANodeThatHasMovedGetsItsVoteBackFromAnOlderPrimary`, whose leader only acts as one). To drop the check in either case would let two votes meet at one site again.

**Tests.** `TestANodeTakesNoVoteToAnotherNodesSite`, `TestARebuiltCatalogLetsNoNodeTakeItsVoteToAnothersSite`, and `TestAGroupNoticesThatTwoOfItsVotersShareASite`,
which used to accept the move if the group replaced the member in time, and now demands that it is refused.
For the second fix: `TestAGroupGivesNoVoteBackToANodeAtAnotherVotersSite` and `TestANodeWithANewDiskTakesNoVoteToAnothersSiteAfterARebuild`, with `TestANodeWithANewDiskGetsItsVoteBackAtASiteOfItsOwn` and `TestALostSiteListsNoNodeAndStopsNoneThatReturnsToIt` for the limits.

**Review.** On real processes, a node with a new disk still started at another's site if that one had not reconnected to the rebuilt catalog, though the mirrors had noted both sites.
It now looks there for the other node too: `TestANodeWithANewDiskDoesNotJoinOneThatIsDownAfterARebuild`. A sound node that only a stale mirror spoke for exited, and started once the others were back.

**Later.** From cluster version 4 a member names its site in its progress, so a witness that leads needs no mirror. That costs a few bytes in each such message, and ends the first of the two waits.
