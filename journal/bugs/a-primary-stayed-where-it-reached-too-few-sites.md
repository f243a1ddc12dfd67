# A primary stayed where it reached too few sites

**How it showed.** In `make soak-placement`, a primary was cut off from its witness and from every spare site. Its backup reached them all, and yet the service had two voters for good.

**Cause.** A repair uses only the nodes that the primary reaches.

**Fix.** After a minute it asks the voting copies which nodes they reach, and hands over to one that reaches 2f+1 sites.

**Cost.** A report lists those nodes. One of 5eba9b2 does not, so no such handover goes to it.

**Tests.** `TestAPrimaryThatIsCutOffFromTheOnlyWitnessHandsOver`.
