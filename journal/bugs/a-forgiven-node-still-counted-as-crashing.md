# A forgiven node still counted as crashing

**How it showed.** In the simulation's seed 545910528459, a leader added a witness and removed it again, for ever.

**Found by.** The simulation, in new seeds that a reviewer of [its new kinds of run](the-simulation-could-not-reach-a-second-group.md) tried.

**Cause.** An operator's request makes the leader forget what it holds against nodes, but it kept their counts of crashes. A node that is added again has a new ID, which counted as one more crash, so it was
unfit at once. A real leader would then avoid it for ten minutes. The simulation's forgets at every step.

**Fix.** The counts are forgotten too.

**Cost.** After such a request, a member that keeps crashing has five more crashes before it is replaced.

**Tests.** `TestAnOperatorsRequestForgivesAMembersCrashes`, `TestTheSeedsThatOnceFailed`.

**A sibling.** `TestFormerMembersDoNotReviveTheGroup` once waited ten minutes for a drain. The leader had added and removed witnesses at two equally distant sites three times each, counted their new IDs
as crashes, and avoided both. A member that is removed only because it is not needed now loses its count: `TestAWitnessThatIsRemovedAndAddedAgainHasNotCrashed`.
