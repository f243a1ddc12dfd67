# A voter that was being removed let an old disk resume

**How it showed.** In a scripted simulation. A group of four voters removed one that was cut off. A replica had that change in its log, but not its commit, when it was killed.
A copy of its disk recovered on another machine, and took writes with the primary. The original machine then started, and the removed voter recognised its memo.
It took back its ID and formed a quorum with the fourth voter, which lagged. Committed entries were replaced.

**Found by.** Checking the claim that "in a recovery every voter hears from the copy" against changes of the voters.

**Cause.** The original counted voters in its last committed configuration. The copy had recovered in the next one, which did not ask the removed voter.

**Fix.** A run needs f voters to recognise it in each configuration that may be in force, pending ones too.

**Test.** `TestAVoterThatIsLeavingLetsNoOriginalIn`.
