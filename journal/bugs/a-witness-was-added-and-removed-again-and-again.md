# A witness was added and removed again and again

**How it showed.** Between sites that are equally far, a repair changed its mind several times. At a site whose two nodes had different round trips, a group did so for ever, and its move never ended.

**Found by.** Not recorded.

**Cause.** Only a voter was favoured against noise. And a member counts as down until it answers, so its site was then given its neighbour's round trip.

**Fix.** A new witness is favoured as a voter is, and a repair keeps to the one that it began with. A member is never put farther away than it is.

**Cost.** A repair may first give the vote to a site that is not the nearest.

**Tests.** `TestNoiseInRoundTripsDoesNotChangeTheChoiceOfAWitness`, `TestAWitnessIsNotDroppedForItsNeighboursSlowLinkWhileItJoins`.
