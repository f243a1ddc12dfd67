# Dozing

## The problem

After five idle minutes an app was stopped, and the next request waited for all of its start: about 0.1 s for Quaystall, and many seconds for an ordinary framework.
[A start cannot be made much cheaper](storms.md#what-a-wake-costs), and most of a slow one is the app's own. The floor is to wake a thread that has all its memory, which takes microseconds.

## The design

An idle app is frozen in its control group. Its member is asleep as before: it monitors no peer, and the other members close their copies. Only the primary, its mount and its copy stay.

**No promise rests on it.** To a cut, a lease or a failover, a frozen app is a slow one. A request does not even wait for the thaw: it is written to the app's socket while the leader thaws it.
What could go wrong is that something waits on a frozen app for ever. So `lifecycle.Leader` has one rule: a thaw comes before any command, and at any use. A move, a deploy, a pause, a node's shutdown and the final sleep
are all commands, so each gives the app its `stop_grace` as before. A scheduled job is a use.

| | |
|---|---|
| It ends after | 12 hours, which spans a night. |
| A node keeps | The latest to doze, within a quarter of its memory, while another quarter is free, and at most 32 for each processor. It looks once a second. |
| A tenant's app | Sleeps. Its memory is charged for, and counts towards a share past which the node stops one of the tenant's apps, perhaps one in use. |
| An instance | Sleeps. There are thousands, and most are used once. |
| An app with a connection open, in either direction | Sleeps. A stop closes the connection. A frozen app would keep a lock in somebody's database all night. |
| A spec without `doze` | Sleeps, as it always did. Dozing was the default at first, and [that lost what sleep had saved](bugs/a-dozing-app-had-not-saved.md). |

**What it costs.** What an app saves only as it stops is now saved hours later, and a crash in between loses it. No promise covered that, but sleep used to hide it. The app's timers also fire late, all at once.

**Not built: paging out.** A container has no swap, so the kernel can drop only its cached files. To allow swap while it dozes would put secrets on a disk, and turn the thaw into thousands of reads.
Dozing for tenants needs their shares to leave dozing apps out, and a price.

## Figures

`-bench 'Doze$'`: 40 copies of Quaystall at one of three nodes, no distance apart, on four cores of a busy machine. One run, with 20 requests in each cell.

| | Sleeps | Dozes |
|---|---|---|
| The first read: median; worst | 115; 176 ms | 3.7; 7 ms |
| The first write | 108; 128 ms | 11.4; 15 ms |
| The idle node, of a core | 5.1% | 8.5% |
| The node's own memory for each, beside the app's | none measurable | 1.1 MB |

The target of 10 ms is met for a read. A write also waits for its cut and its commit, and was not split into those.

## Tests

`TestAnAppIsFrozenOnlyWhileNothingNeedsItAndNotForEver` ends the machine's actions in any order, with failures. In `test/inprocess` a frozen app answers nothing, and panics if it is asked to stop.
`TestAFaultKeepsEveryPromiseThoughTheAppDozes` meets every fault there, under the checker.
