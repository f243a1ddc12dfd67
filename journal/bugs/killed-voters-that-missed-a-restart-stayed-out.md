# With f = 2, two killed voters that had missed a restart stayed out

**Found by.** Simulated storms of kills, in 2 of 200. Two other voters had been lost.

**Cause.** A restart may have followed an operator's word for a copy of the member's disk, of which a voter that was off knows nothing. So after a missed restart only voters with IDs counted, and one was too few.

**Fix.** One voter that holds an ID and knows of the restart rules that out. Either it heard the copy, or it was off and has forgotten all runs since. The others may then be without IDs, after an inquiry. The same goes for a proof's holders.

**Cost.** None.

**Test.** `TestTwoKilledVotersThatMissedARestartResumeBesideOneThatRuns`.
