# Remedies for slow nodes come late, or go far (open)

**Found by.** Reading, and restoring the bounds that tests had before e8f56169 and e3180255. Each test named here is expected to fail.

**A failover goes far while the near copy has lent its vote** (`TestAFailoverGoesToTheNearCopyThoughItHasLentItsVote`). Only a voter can be elected.
We tried letting no copy lend its vote. In a spell of two minutes at 70%, 141,600 simulated writes then waited for a starved voter, against under 4,720. On four noisy days, 17% more writes were starved.

**A voter that is stalled for under 40% of the time keeps its vote** (`TestMeasuringNoisyHostsHalvesTheStarvedWrites`).
Measuring hosts spares under half of the starved writes. [Lending sooner still](../bad-seconds.md) makes the first bug more common, and no longer lowers the p99.

**Trouble that follows the load moves it three times in 20 minutes** (`TestTroubleThatFollowsTheLoadMovesItOnce`). To bear it for ever [was the first rule](../limping.md#the-verdict), and left a second, unrelated fault unremedied.

**Loss only towards a node gets no verdict** (`TestANodeThatLosesOnlyWhatIsSentToItLimps`). Only senders count losses, and a node asks its peers only while its own figures are bad.
We built a cure in the judge alone: each node asks every 10 s, each peer reports its losses to the asker, and a node limps if all of them lose clearly more to it than to others. The test then passed, and so did the package's others.
It was not kept. It adds to the protocol, and has every sound node ask its peers for ever. And by reading, a verdict alone moves nothing, since a node's strain comes from its own losses, which are none. To try: have the peers' figures count as strain too, and ask only after gaps in what arrives.
