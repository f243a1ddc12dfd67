# A primary stayed where it reached too few sites

**How it showed.** In `make soak-placement`, a primary was cut off from its witness and from every spare site. Its backup reached them all, and yet the service had two voters for good.

**Found by.** The soak, in `make soak-placement`.

**Cause.** A repair uses only the nodes that the primary reaches.

**Fix.** After a minute it asks the voting copies which nodes they reach, and hands over to one that reaches 2f+1 sites.

**Cost.** A report lists those nodes. One of 5eba9b2 does not, so no such handover goes to it.

**Tests.** `TestAPrimaryThatIsCutOffFromTheOnlyWitnessHandsOver`.

**Review.** An independent review found that it [handed over to a full disk](a-primary-was-passed-to-and-from-a-full-disk.md), which handed back, once a minute.
A pin to the site that was cut off [brought the primary back](a-pin-kept-costing-a-voter.md).
In seed 7062 a node that answered counted as a site, though its member could not start: `TestAPrimaryThatIsCutOffCountsNoSiteWhoseMemberIsDown`.
