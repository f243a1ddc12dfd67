# With f sites down, a restart amid a change of voters stopped the service

**Found by.** Scripts in the simulation, during the work on [memos](../crashes.md). Replacing the lost voter is such a change.

**Cause.** At any change of the voters, each voter forgot all runs and proofs, and it took no new ones until the change had committed.

**Fix.** A voter's word rests on its having been asked by every recovery. So it now forgets everything only when its own vote changes, and one member when that member's ID is retired (`group/tenure.go`).
It knows learners' runs too, since they may be promoted without hearing of it. A member that resumes counts only voters that have voted without a break, in every configuration that a report names.
That holds because no change commits without one of any f other voters, while the member itself is down.

**Cost.** Learners and voters introduce themselves to each other once. Proofs outlive a change only from cluster version 4.

**Tests.** `TestAnyVoterMayRestartAtAnyStageOfALostOnesReplacement`, `TestACrashAmidAChangeOfVotersNeedsNoOperator`, `TestACleanStopOutlivesAPendingChangeOfVoters`, and `TestAVoterThatWasALearnerLetsNoOriginalIn` for the limit.
