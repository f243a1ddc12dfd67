# One bad sector kept a node's log shut

**How it showed.** No member of the node could start, even if the sector held nothing.

**Cause.** The log survived wrong bytes, but not a read that failed. Nor could it reclaim a segment with such a sector.

**Fix.** A sector that has failed for 20 s is damage, and is charged to the logs that it may have touched. Until then nothing is given up.

**Cost.** Such a node's members start 20 s late.

**Tests.** `TestAnUnreadableSectorDoesNotKeepTheLogShut`, `TestASectorIsGivenUpOnlyOnceItHasLongFailed`, `TestAMemberReturnsThoughItsLogHasABadSector`.
