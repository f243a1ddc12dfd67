# One bad sector kept a node's log shut

**How it showed.** No member of the node could start, even if the sector held nothing.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The log survived wrong bytes, but not a read that failed. Nor could it reclaim a segment with such a sector.

**Fix.** A sector that has failed for 20 s is damage, and is charged to the logs that it may have touched. Until then nothing is given up.

**Cost.** Such a node's members start 20 s late.

**Tests.** `TestAnUnreadableSectorDoesNotKeepTheLogShut`, `TestASectorIsGivenUpOnlyOnceItHasLongFailed`, `TestAMemberReturnsThoughItsLogHasABadSector`.

**Review.** An independent review tried a disk that fails every read for minutes, which [erased the log](a-disk-that-was-away-lost-its-log.md), and bad sectors at random in logs that share many segments, which are all reported (`TestABadSectorIsReportedOrHarmless`).
