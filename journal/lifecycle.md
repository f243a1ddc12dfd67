# A member's life

## The problem

Package `replica` decides who may serve, and was one object under nine names. Its types pointed at each other, so that
code reached its host through four parents. It had 14 mutexes in no written order, three `TryLock`s, and 127 lines of tests.
Several entries in [bugs.md](bugs.md) are races between those types, found only by reading. The simulation could
not run it, so it ran an imitation, and the real thing was tested only by clusters whose failures do not replay.

## The design

Two pure state machines make the decisions ([their states](../ARCHITECTURE.md#the-life-of-a-member)). Events only record facts,
such as "the group says witness" or "somebody holds the copy". `Next` then derives the one action that those facts call for. So
the order in which events arrive matters little, and there is no table of every event in every state.

These alternatives were thought through, and not built:

| | Why not |
|---|---|
| One worker that carries out every action in turn | It deadlocks. Stopping the driver waits for its call of `Follow`, which waits for the leader to stop, which is the next action. So a member has two lanes, one for its run and one for its copy, and each action gets a goroutine. |
| One machine for the member and its primary | The primary's states matter only while leading, and would multiply the others. A second machine is made for each stretch of leading. |
| Atomics on a request's path, as before | Closing an idle copy needed a careful order of stores and loads, and so did falling asleep. A request now takes the member's lock twice, for a few comparisons, and reads an immutable view. |
| One goroutine for all of `reconcile` | The planner asks every node, and a permit may take 4 s. A repair must not wait for either, so those run beside the loop and hand it their results. |
| An interface in place of `peer.Mesh` | A fake would have had to imitate liveness, which is where failovers begin. The real mesh runs over a network in memory instead. |

Behaviour changed in three small ways. No primary starts while a handover is under way. One that fails while its member sleeps is not
started again until the member wakes. An operator's command keeps a sleeping copy open until it ends, and not for a few seconds.

## What it cost

| At the commit "replica: give a member one owner" | Before | After |
|---|---|---|
| Lines | 5,312 | 6,177 |
| Lines without comments, blanks and imports | 3,884 | 4,347 |
| Packages | 2 | 8 |
| Mutexes | 14 | 8, and three channels that serve as locks in `rollout` |

The guess was that it would shrink, and that was wrong. A part that cannot reach its parent has to be given what it needs, and each
`Config` is written twice: where it is declared and where it is filled in. A decision and the code that carries it out are two pieces where they were one.

The aim was a product with fewer lines than before. **The redesign and the simplifications that followed it remove 72 lines, but the product as a whole has grown,**
from 64,500 lines at ee1446f to about 75,100 with the features and fixes of the same period, and to 83,600 at 0.2.0. The tables give the lines of Go under `internal/` and `cmd/`
that each commit added, less those that it removed, without tests. Features and fixes are left out.

| The redesign | Lines |
|---|---|
| Moving packages so that `control` no longer imports `replica` | +13 |
| One back-off | +42 |
| The words, comments and scripted tests of `consensus` | +38 |
| One owner for a member | +882 |
| The commit pipeline, counted whole, although its admission controller is new behaviour | +400 |
| What `test/inprocess` needs to replace the disk, the clock and the kernel | +24 |
| [Four mechanisms deleted](deletions.md) | −497 |
| **In all** | **+902** |

| The simplifications that followed | Lines |
|---|---|
| One way for a command to fetch a result and print it | −74 |
| One `Config` for a leader's three parts, no interfaces with a single implementation there, and helpers for what `admin` and `control` repeated | −304 |
| One way each to replace a file, lock one, and find the data in a sparse one | −106 |
| One meter of progress, one form of a development command, and renames | −51 |
| One description of each forwarded message, one way to wait for a channel, and metrics named where they are read | −137 |
| In `catalog`, etcd's own lock, one retry for a change that was raced, and a set of keys to save | −85 |
| In `admin` and `cli`, one way each to encode a request, print a result, group commands, confirm and pack an image | −95 |
| In `consensus`, one table of messages, and no figures that only tests read | −57 |
| Smaller ones in `container`, `devcluster`, `backup`, `archive` and `transfer` | −65 |
| **In all** | **−974** |

Tools found almost nothing: no dead code, no unused parameters, and duplicates that were mostly lists of imports. All of the above came from reading,
which yielded one or two lines in a hundred. A second reading, of about 30,000 lines, yielded one in a hundred. Only `state/delta` was not read for it.
Two of these changes have a price. A holder of etcd's own lock loses it with its member of etcd, so a certificate may then be ordered twice.
And a message whose type is missing from the table is now refused by its receiver, where it used to fail to compile if it had no tag.

## Testing it

**Scripts** in `lifecycle_test.go` take each machine through one story. They found the one bug that the rewrite is known to have had: a command was read from its
queue in the same statement that deleted it, so no handover ever got its turn.

**The simulation** runs both machines, `follow.RollBack` and `reconcile.Surveyor`, with every action delayed at random. It ticks ten times as fast
as production, and 300 seeds suspended a copy 3,193 times. Five bugs are planted in the lifecycle's own source by `go test -overlay`, and each is
found within seconds. A leader that outlives its term was found by only 3 seeds of 300, until the simulation made containers slow to die.

**`test/inprocess`** runs three or four real hosts, gateways and meshes under `testing/synctest`, with the real load generator and checker. A run meets nine faults, each
just after a move or a deploy has begun, and takes about three seconds of CPU. It covers the goroutines that the simulation replaces. To see what it can find, bugs were planted in
those by hand, for 12 seeds each:

| Planted | Runs that failed |
|---|---|
| A copy is suspended without a checkpoint | 9 |
| A stopped primary is not rolled back | 1 |
| A leader does not check its lease | 0, probably because a cut-off leader soon has a write that cannot commit, behind which reads wait |

Each seed needs a process of its own, because zstd keeps a channel in a global, and two bubbles may not share one.
