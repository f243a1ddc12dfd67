# A handover took away a vote, and gave none

**How it showed.** In one of 10,000 seeds of `TestGroupGoesOnWhileMembersAreLostForGood`, a group of three lost one node, and never elected a leader again.

**Found by.** The simulation.

**Cause.** A handover can swap one voter for another. If the incoming one had its vote already, the other half still went ahead, provided that the outgoing voter seemed to be down.
Here it was suspected for a third of a second, while the loss of the third voter had not been noticed. The change needed that one, and so did every election after it.

**Fix.** A swap never leaves fewer than 2f+1 voters. A voter that is really lost is replaced by the usual repair, which adds before it removes.

**Cost.** None.

**Tests.** `TestASwapThatAddsNoVoterTakesNoneAway`, and the seed, in `TestTheSeedsThatOnceFailed`.

A second seed of that run was the test's mistake. It destroyed f members while another voter had crashed and its leader did not know yet, which is f+1 faults. The test now waits for that voter too, and the seed is kept.
