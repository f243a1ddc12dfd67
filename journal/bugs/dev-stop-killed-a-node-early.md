# `dev stop` killed a node that was stopping in order

**How it showed.** By reading. A node waits up to a minute for long writes, and then gives its apps their `stop_grace`. `dev stop` killed it after that minute.

**Found by.** Not recorded.

**Cause.** Its limit was not raised [with the unit's](a-shutdown-outlasted-its-unit.md).

**Fix.** It allows the same eight minutes.

**Cost.** A node that hangs keeps `dev stop` waiting for that long.

**Tests.** `TestAStoppingNodeGetsAsLongAsItsUnitWouldGiveIt`, which compares the two limits, and stops no node.

**Review.** An independent review found that the same limit was the only one on a node's stop in the cluster tests, which so became eight times looser. `test/rig` now has the minute as its own.
