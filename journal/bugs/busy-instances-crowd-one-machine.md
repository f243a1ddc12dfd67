# Busy instances stay on a machine that they saturate

**How it showed.** With 256 busy instances on 16 and 32 machines, the p99 wait was 20 to 23 s, while most processors were idle.

**Found by.** `make bench-instances`, [on separate machines](../many-instances.md#on-separate-machines).

**Cause.** An instance is made at its clients' site, which there had one machine. The planner counts network time and stolen time, and sees no gain in leaving a machine that is only full.
The benchmark's seed gives the busiest machine's share of the load, and so the rate that it served:

| Machines | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| The busiest one's share, as drawn | 28% | 16% | 11% | 7.0% |
| Its writes a second, from the measured total | 237 | 347 | 219 | 266 |
| Clients | 512 | 1,024 | 2,048 | 4,096 |
| Its wait if all of them queue there, s | 2.2 | 3.0 | 9.3 | 15 |
| The measured p99, s | 3.4 | 2.2 | 20 | 23 |

That machine's rate stays level as the clients grow eightfold, and each client waits for its answer, so they collect there. This is arithmetic on one run of each size. No machine's own queue was recorded.

**Tried,** with eight real planners on two simulated nodes of two cores, for five minutes, and reports every 10 s. The load needs three cores.

| The change | What happened |
|---|---|
| A node with no idle processor costs each request a second | All eight left together, and came back together: 240 moves, and one node was always saturated. |
| And each look lets an instance leave by a chance of one in 40 | 34 moves on average, and 10 runs of 20 ended balanced. Those that had left returned as soon as their node had room. |

Neither was kept. Each planner sees only its own instance, so the node would have to choose which leaves, and keep its room for those that stay.

**Fix.** [The node now chooses](../balancing.md), and each planner adds a toll for a node that other services crowd.

**Test.** `TestSomeBusyInstancesLeaveAMachineThatTheyCrowd`. It ran planners alone, which cannot pass it, and now runs whole nodes with the same load.
