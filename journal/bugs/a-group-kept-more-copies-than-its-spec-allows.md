# A group kept more copies than its spec allows

**How it showed.** In `make soak-placement`, a deploy lowered `copies` to two, and three stayed for good. Random histories of the mover showed two more faults: a plan to drop a copy that had since become needed never ended, and a working voter could lose its vote while another had just gone down.

**Found by.** The soak, in `make soak-placement`, and random histories of the mover.

**Cause.** Only a copy without a vote was given up. No rule abandoned a drop. A voter that is briefly down is still wanted.

**Fix.** If all copies vote, the farthest becomes a witness. Such a drop is abandoned. No vote is taken that would leave working voters at fewer sites than the group needs.

**Cost.** A group may have one voter too many for a second longer.

**Tests.** `TestALowerLimitOnCopiesHoldsForVotersToo`, `TestAnyLastingFaultsLeaveTheBestGroupThatIsPossible`, `TestADropIsAbandonedOnceItsCopyIsNeeded`.
