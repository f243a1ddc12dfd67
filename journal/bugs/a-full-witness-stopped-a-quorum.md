# A full witness stopped writes that had a quorum without it

**How it showed.** Only in a unit test. With f = 2, a lost backup and one nearly full witness made writes get `full` until the copy was replaced, though three voters had room.

**Found by.** Reading, during an independent test of the core at 0b975d79.

**Cause.** While a copy is missing no log is truncated, and the primary kept its log within the smallest disk of any member.

**Fix.** It keeps it within the disks of the f voters that have the most room. The smallest still hastens the repair, and is still the bound once no repair is possible.

**Cost.** The small witness may reach its floor and leave the group, until an operator makes room there.

**Test.** `TestAPinnedLogStopsWritesOnlyForADiskThatTheQuorumNeeds`.
