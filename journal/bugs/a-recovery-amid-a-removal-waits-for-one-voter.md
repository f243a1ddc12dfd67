# A recovery amid a removal waits for one voter

**Still open.** It refuses, says that it is stuck, and goes on when the voter returns. Nothing is lost.

**How it shows.** With f = 2, all five voters lose power while e's replacement is pending. Three compare logs with all voters, and then a goes down before d has. Without that removal, b, c and e would go on.

**Found by.** Not recorded.

**Cause.** The vote of a member that is leaving counts for nothing, so b and c need d. After a crash d needs a leader or all voters.

**The attempt.** Counting e's vote elects b, which can then commit nothing, and no longer says that it is stuck. Its removal may have committed, so an entry on b, c and e is on only two disks that the next recovery asks.
Counting e's acknowledgements too would thus lose a write to f faults. The scripts `leaving_voter_cannot_elect` and `leader_commits_own_removal` also fail.

**Not built.** d could take over the result of b's comparison. That only shortens the window: had a gone down a moment earlier, nobody would have one, and [that wait is needed](../rejoin.md#options-thought-through-and-not-built).

**Tests.** `TestARecoveryInTheMiddleOfARemovalOutlivesOneVoter`, as an expected failure.
