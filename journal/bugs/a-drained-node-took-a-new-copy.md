# A drained node took a new copy

**How it showed.** A primary was cut off during a drain, and afterwards reached the drained node but not the catalog. It put a copy there, though the operator had been told that the node held nothing and could be stopped.

**Found by.** A developer, among what [an earlier fix](a-node-never-heard-of-its-drain.md) had left, in a cluster within one process.

**Cause.** Only primaries heeded a drain. The node itself joined any group that asked.

**Fix.** A drained node starts no member unless it has that service's files, or the record lists it. The primary then turns to another node, as it does from one at its limits.

**Cost.** A node that misses the undoing of its drain takes no members until it hears of that. A node of 5eba9b2 still joins, and so does one that has not heard of its own drain.

**Tests.** `TestADrainedNodeTakesNoCopyFromAPrimaryThatHasNotHeardOfThat`.
