# Followers that had missed their leader's restart followed it for ever

**Found by.** The simulation of [passing votes](../passing-votes.md), in one of 900 seeds. The group never took a write again.

**Cause.** The leader's member restarted in a process that ran on, and two followers lost its notice and its hellos. Its pre-votes then named no term in which it had resigned, since a new run knows of none.

**Fix.** A follower gives up a leader that sends it a pre-vote in the present term or a later one.

**Cost.** None.

**Test.** `TestFollowersThatMissedTheirLeadersRestartElectAnother`.
