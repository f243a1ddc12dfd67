# A member stayed at the site that its node had left

**How it showed.** A node was restarted with another `--site`. A move to its old site succeeded, and one to its new site was refused.

**Cause.** A group knew only where each member had joined.

**Fix.** The leader records the new site, if no other member is there. Otherwise the member is replaced, as before.

**Cost.** One change of configuration, in the old format.

**Tests.** `TestAMemberWhoseNodeHasMovedIsFoundAtItsNewSite`, `TestMembersThatSwapSitesAreFoundAtTheirNewOnes`.
