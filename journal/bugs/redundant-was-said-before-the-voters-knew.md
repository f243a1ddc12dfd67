# A service was called redundant before its voters knew of their repair

**How it showed.** A voter lost power and came back. The primary committed its promotion, and was lost 12 ms later. The group then waited for the primary, though it had counted as redundant.

**Found by.** A long run of `TestNoOldOrCopiedDiskResumesAmidCrashes`, whose random seeds could also fail CI.

**Cause.** Redundancy went by what the leader knew. The others still went by the two earlier voters.

**Fix.** A voter counts in `status` only once it has reported a configuration with the present voters. Until then the repair is unfinished, and a loss is a second fault.
Joint consensus would not help, since its old half has the lost primary. The simulation now waits for the same condition before it takes members away for good.

**The checker.** [Two other seeds](../crashes.md#three-seeds-that-fail) failed because a copy of a disk resumed after a run that had saved nothing.
The rule now passes that only if the copy's saved state, first index and last entry are just those with which the ID was last held.

**Cost.** `status` says "redundant" one round trip later.

**Tests.** `TestAGroupOutlivesItsLeaderFromTheFirstMomentAtWhichItIsCalledRedundant`, `TestTheSeedsThatOnceFailedAmidCrashes`, `TestAServiceIsRedundantOnlyIfAQuorumOutlivesAnySite`.
