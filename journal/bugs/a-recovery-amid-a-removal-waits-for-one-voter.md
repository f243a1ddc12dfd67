# A recovery amid a removal waited for one voter

**How it showed.** With f = 2, all five voters lose power while e's replacement is pending. Three compare logs with all voters, and then a goes down before d has. Without that removal, b, c and e would go on.

**Found by.** Not recorded.

**Cause.** The vote of a member that is leaving counts for nothing, so b and c need d. After a crash d needed a leader or all voters.

**A failed attempt.** Counting e's vote elects b, which can then commit nothing. Its removal may have committed, so an entry on b, c and e is on only two disks that the next recovery asks.

**Fix.** d takes over the result of b's comparison, if d's present run answered both of its rounds (`group/comparison.go`). It does so after 5 s without a leader, if fewer than f voters are silent.

**Cost.** A new field in reports, from cluster version 4.

**Left.** Had a gone down a moment earlier, nobody would have a comparison, and [that wait is needed](../rejoin.md#options-thought-through-and-not-built).

**Test.** `TestARecoveryInTheMiddleOfARemovalOutlivesOneVoter`.
