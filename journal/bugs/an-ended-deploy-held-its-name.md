# An ended deploy held its name

**Found by** `TestAnInterruptedDeployLeavesNothing`, once, on a busy machine. A deploy was refused as "already running", just after the last one had been interrupted and undone.

**Cause.** The command returns once the catalog shows that the deploy is undone. Its node held the name until it had also told every other node.

**Fix.** A deploy waits for one that is being undone at its node.

**Cost.** None.

**Test.** `TestADeployWaitsForOneThatIsBeingUndone`.
