# Dozing services fled from strain, and an idle fleet never came to rest

**How it showed.** Two minutes after 5,000 services had last been used, 257 members were awake, and some machines were over half busy. They kept replacing witnesses and copies on nodes that limped.

**Found by** [the fleet on 70 machines](../fleet.md#a-machine-for-each-node), whose hosts stall a machine more when it is busy.

**Cause.** A sleeping leader used to be suspended, but one whose app dozes is not. It looked at its group every 5 s while any node was strained, which among 70 is always.
So one limp moved some hundreds of members at once. That work made other nodes limp, and the members moved on.

**Fix.** A sleeping service overlooks its voters' strain, unless it has begun to replace one, and no strain makes it look. It still chooses new members by their health, and flees once it wakes.

| From soon after the last request, one run each | Over | Witnesses added | Copies | Nodes that began to limp |
|---|---|---|---|---|
| Before | 165 s | 3,238 | 867 | 27 |
| Strain makes no sleeper look | 165 s | 1,115 | 384 | 12 |
| And sleepers overlook it | 102 s | 15 | 17 | 12 |

**A wrong guess** was that the first half would do. Its test passed, with manual placement. But a planner has its group looked at each minute, and so does a scrub.

**Cost.** A service that wakes may first commit through a limping voter. One that wakes for a single request still replaces that voter, so a fleet under load still moves many.

**Test.** `TestADozingServiceFleesFromALimpingNodeOnlyOnceItWakes`.
