# An older node's mirror looked like a fork

**How it showed.** In a review, before any release. A machine with the program of 5eba9b2 comes to a cluster that has finished its upgrade, from an old image or a snapshot. Its peers refuse it, so the operator upgrades it.
Every service that had listed a restart would then stop, as having two histories.

**Found by.** A reviewer of the fix for [second groups](restored-machines-formed-a-second-group.md).

**Cause.** The older program still follows the catalog, and saves each record without the restarts, which it does not know. The same entry with and without its restarts is a fork.

**Fix.** A record that lists restarts keeps its term under another key, and shows older programs one that no entry has. A copy that has lost the restarts is known by that, and precedes every other record.

**Cost.** The form of such records changes. An older program still sees the voters and the index.

**Tests.** `TestARecordThatAnOlderNodeHasCopiedIsNoFork`.
