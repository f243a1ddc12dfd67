# `upgrade finish` called a node older that had just been upgraded

Found by `TestQueuedWritesCrossAnUpgradeInEachDirection`, on a crowded machine.

**Bug.** A node is up for its peers, and so for `nodes --wait`, before it has put its program's version in the catalog. `upgrade finish` goes by that record, and so refused in between, with a reason that was false.

**Fix.** If every node that it objects to greets it with the new program, it waits up to 10 s for their records. It still raises the version only on those.

**Test.** `TestAnUpgradeWaitsForANodeThatIsUpAndHasYetToRegister`.
