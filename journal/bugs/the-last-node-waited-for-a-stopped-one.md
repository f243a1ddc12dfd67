# The last node of a cluster could wait ten seconds for one that had stopped

**How it showed.** `TestTheLastNodesOfAClusterStopAtOnce` failed now and then.

**Found by.** That test, on a busy machine.

**Cause.** A voter knew that the other had stopped only from its absence, which any later message of that member ends.

**Fix.** An unused proof that this run was given counts too. There is no cost.

**Test.** `TestTheLastVoterStopsAtOnceThoughAMessageHasFollowedTheOthersNotice`.
