# One refused step starved all repair

**How it showed.** A group stayed without a lost copy or voter for good, while it kept trying a demotion or a promotion that was refused, or a copy at a node with no room for the image.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The mover keeps no state, so it always proposed the same first step.

**Fix.** A step that has failed is passed over for as long as it took, and at least for a second, so the next rule or node has its turn. A member that cannot store its copy or image is unfit.

**Cost.** A change that has timed out is tried again after 10 s, and not after one.

**Tests.** `TestALostCopyIsReplacedThoughItsVoteCannotBeTaken`, `TestALostCopyIsReplacedWhileARemovalWaitsForTheCatalog`, `TestARefusedStepDoesNotHoldUpARepair`, `TestAGroupReplacesMembersThatNeverReturn`, `TestARepairPassesOverANodeThatCannotStoreTheImage`.
