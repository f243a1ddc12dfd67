# A power cut that has healed can make a later failover stop new keys (open)

**How it showed.** All machines lost power and returned, and the directory made new keys again. Its primary was then killed. In three tries of six, new keys got 503 until that node returned.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** A voter that recovers a little late has heard of the term in which the others restart. Only a later restart clears its doubt, so it commits a second doubtful one when it next leads. A group's test met that in 6 random orders of 60.

**Tried.** A restart in that very term cleared the doubt. The test below passed. It was not kept: by reading, snapshots from the term of an earlier restart would then pass for lossless, and a used key could begin empty.
A sound cure has the leader restart again while all are up, which needs a new message between voters.

**Test.** `TestAFailoverAfterAPowerCutThatHasHealedIsNotDoubtful`, an expected failure.
