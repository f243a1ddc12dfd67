# Removing a node took the last image of a release

**How it showed.** With f = 0, `node remove` succeeded in a second, and `rollback` never worked again. If another copy had missed a deploy and was still fetching its image, the service never started again, and could not be backed up.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A drain waited for members and not for images, which a new member fetches only after it has joined. And a copy counted as lacking the current image only once a fetch had failed.

**Fix.** A copy lacks its image until that is on its disk, so it is not handed the primary. A drain ends by asking all nodes which images they have, and waits while members fetch those that only this node has.
If they cannot, it says so, and `remove` stops before the revocation.

**Review.** A tester lost an image again by draining three nodes in turn, each of which counted on the others, and by a removal in mid-upgrade. A node that is draining no longer counts as having an image,
a drain waits for the new members of every service that it moved, and a member of 5eba9b2 is not taken to have an earlier release's.

**Cost.** In mid-upgrade `remove` may refuse though the image is safe. A drain takes that much longer. A service is not called redundant until its copies have a new release's image.

**Tests.** `TestRemovingANodeLeavesTheImagesForARollback`, `TestADrainDoesNotCountOnTheImagesOfAnotherDrainedNode`, `TestRemovingANodeWaitsForACopyThatIsFetchingItsImage`.
