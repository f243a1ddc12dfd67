# A slow copy was archived with a late time

**Found by.** A review of [stand-ins](../stand-ins.md), and then a test.

**Cause.** A follower dated its first version when that had arrived, though the group may have gone on meanwhile. The test's earlier moments were refused.
By reading, that very time, which `archive list` prints, also named the old state.

**Fix.** The base is dated just before the first later cut in the log, if that is earlier.

**Test.** `TestAStandInIsNotDatedAfterTheWritesThatFollowIt`.
