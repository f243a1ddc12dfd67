# A member stayed at the site that its node had left

**How it showed.** A node was restarted with another `--site`. A move to its old site succeeded, and one to its new site was refused.

**Found by.** Not recorded.

**Cause.** A group knew only where each member had joined.

**Fix.** The leader records the new site, if no other member is there. Otherwise the member is replaced, as before.

**Cost.** One change of configuration, in the old format.

**Tests.** `TestAMemberWhoseNodeHasMovedIsFoundAtItsNewSite`, `TestMembersThatSwapSitesAreFoundAtTheirNewOnes`.

**Review.** An independent review moved both copies to one new site, and one was replaced. It also found that [a stale mirror misled the leader](a-stale-mirror-misplaced-a-member.md).
