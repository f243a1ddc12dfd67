# Two lossy sites hid each other

**How it showed.** With five sites, of which two lost 15% of their packets, neither was found to limp.

**Found by.** Not recorded.

**Cause.** A sound peer counted its losses to the other lossy site as its own, and so did not seem four times better.

**Fix.** A node's own trouble shows on all its links. So if some do clearly better than the rest, only those count, in its own figures and in those that it gives to others.
It takes less evidence for its own, so that the smaller side of a lossy ocean is not blamed.

**Cost.** A node that loses packets to all sites but one does not limp.

**Tests.** `TestTwoLossySitesDoNotHideEachOther`, `TestAPrimaryStaysOnTheSmallerSideOfALossyOcean`.
