# A counted incarnation erased a stranger

**How it showed.** By reading. ee1446f counted a name's incarnations from 1 again once the catalog had lost its record. Deleting the second service then erased the first one's copies, and two that had one number passed for one service.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** A lower count was taken to show a deletion, and an equal one to show the same service.

**Fix.** Only an incarnation that a record names is erased, and any other is set aside. Records of one number with different token keys are a fork if both are ready, and the tombstone of one does not end the other.
Their groups also [tell each other apart by their members](a-second-group-went-unseen-during-an-upgrade.md).

**Cost.** A node that has missed a deletion by ee1446f, and the next one too, sets that copy aside for an operator to remove.

**Tests.** `TestUnrelatedServicesThatWereCountedAlikeEraseNothingOfEachOther`.

**Review.** An independent review read the order of records for tombstones, rivals and lost keys, and found no fault.
Another read for a key that changes within one service, which would be a false fork, and found none. A tombstone keeps its key.
