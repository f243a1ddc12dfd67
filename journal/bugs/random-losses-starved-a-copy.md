# A copy slowed to 25 MB/s on a link that lost packets at random

**Found by.** Reading, while [packet loss](../packet-loss.md) was measured.

**Cause.** The pacer took every loss of other traffic for its own doing.

**Fix.** Losses that go on at the least rate, while that rate arrives, are not the copy's. It bears twice as many for 100 steps, and then finds out again.
On a simulated link of 1 Gbit/s with a short queue and a loss each second, it uses 81% of the link, where it used 22%.

**Cost.** On that link a tenth of the probes are now lost by the copy's doing, against 7% without the random losses. It has not run on a real link.

**Tests.** `TestLossesAtRandomDoNotStarveATransfer`, `TestATransferStillHeedsItsOwnLossesAmongRandomOnes`. `TestATransferGivesWayOnALinkThatDropsAtLittleMoreThanItsLeastRate` guards narrow links.
