# Writes stop if no node can replace a lost copy (open)

**Found by.** Reading. It follows from I7.

**Why no fix is possible.** With f copies left, a write is on f+1 disks only while a witness's log has it. That disk cannot hold the state, and an app may rewrite all of it, so no compaction bounds the log. To go on would acknowledge writes that one more failure could lose.

**Test.** Expected to fail: `TestWritesGoOnThoughNoNodeCanReplaceALostCopy`.
