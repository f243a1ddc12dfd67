# One node's stop ended another

**How it showed.** Nodes had 512 MiB, and 24 services of 50,000 files each slept. One node was stopped cleanly. Another then grew from 70 to 460 MiB in a second, and the kernel killed it, so every service stopped.

**Found by.** An independent test at 168e7f81.

**Cause.** Each sleeping leader that had a member at the lost node opened its copy, and kept it open until its group was redundant again. Only the number that were opening at once was bounded. Go's collector had no limit.

**Fix.** Sleepers' open copies get an eighth of the node's memory, and wait for a turn when that is used up. While others wait, a leader that has no step to take is suspended, and asks for another turn after 2 to 30 s. A request never waits for a turn. The collector's limit is 70% of the node's memory.

We considered suspending every leader that only waits, whatever the memory. But some of a reconciler's timers, such as the one for a leader that is cut off, begin again with each opening. So a node with room behaves as it did.

**Cost.** On a node that is short of memory, sleepers are repaired later, and their copies are opened again and again for as long as a node is down. The same stop now took the other node to 190 MiB.

**Tests.** `TestALostNodesSleepersAreRepairedAFewAtATime`, `TestTheCollectorsLimitFollowsTheNodesMemory`.
