# Repairing an image destroyed it

**How it showed.** One of an image's files was damaged, and could not be removed either. The repair lost the whole image, with its sound pack, and could never store it again.
And an image whose pack was damaged lost its files too, if one read of them failed.

**Found by.** Not recorded.

**Cause.** The repair removed the old directory before it renamed the new one, and removed the new one if that failed. A crash in between did the same. A read that failed counted as a wrong checksum.

**Fix.** The two directories are exchanged in one step, and what cannot be removed stays in `staging`, without keeping the node from starting. Files are removed only if they were read and are wrong, or are missing.

**Cost.** None.

**Tests.** `TestARepairThatCannotRemoveAFileKeepsTheImage`, `TestAnImageThatCannotBeReadForAMomentIsNotErased`.
