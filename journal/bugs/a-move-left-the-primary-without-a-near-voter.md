# A move left the primary without a near voter

**How it showed.** For 62 s of a day every request waited 150 ms more. The planner had promised "97 → 64 ms".

**Found by.** The main job on twelve machines, on a day that the planner had not seen.

**Cause.** The only near site was receiving a copy. The mover gave no vote to that node, nor to any other at its site. The planner
and its simulation both counted every site as a voter, and charged the quorum's trip only to writes.

**Fix.** A witness stands in beside a copy in transit. If there is no node for one, the planner and the mover wait for the copy. The planner's move
is abandoned if its near voter does not catch up. Both models charge a linearizable read the longer of its two trips.

A test for failovers then found a second case. A lost primary that had given up its vote got a learner's patience of 3 s, and for that long kept
the other machine at its site from voting.

**What it costs.** With one machine at each site, a crowd waits for its region's second copy, though a primary with a far quorum would sometimes serve it better than none.

**Tests.** `internal/control/mover/near_test.go`, `TestNoMoveCountsOnAVoterWhoseCopyIsInTransit`, `TestThePrimaryGoesNowhereWithoutANearVoter`.
