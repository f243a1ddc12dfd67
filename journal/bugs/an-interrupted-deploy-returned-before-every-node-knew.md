# An interrupted deploy returned before every node knew

**How it showed.** Once, on a busy machine, a node still said that a service was being deployed after its interrupted `deploy` had returned.

**Found by.** `TestAnInterruptedDeployLeavesNothing`, which failed on a busy machine.

**Cause.** By reading, the command returned as soon as the catalog had the tombstone, while the founder could still be telling the other nodes.

**Fix.** The node that answers the command tells them too.

**Cost.** One more round trip after an interrupted deploy.

**Test.** `TestAnInterruptedDeployLeavesNothing`, which depends on timing to show it.
