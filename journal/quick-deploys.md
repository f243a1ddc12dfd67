# Quick deploys, and bursts of them

A first deploy of Quaystall took 6.4 s, of which founding its group took 0.3. The cluster had ten sites on three continents, with the catalog at
Tokyo, Seoul and Paris. All of it ran on four cores of a machine that was busy with other work. Each figure is one run.

## Where the time went

A call to etcd costs 0.3 to 0.45 s there, and an announcement to all nodes 0.24 s. A deploy made them one after another:

| Stage | Calls before | Now | How |
|---|---|---|---|
| The plan | 2, and a tenant's 3 for its disk | 1 | A name that the mirror has never seen is planned as unused while the one read travels. If the read disagrees, the plan is made again. |
| The founder checks the spec again | 1 | 0 | The write that follows confirms that the name is unused. |
| Creating the record | 2 | 1 | The write's condition is that etcd holds the very bytes that the mirror does. |
| Announcing it | 1 announcement | in the background | The group is founded meanwhile. A node that has yet to hear says that it is absent, and is asked again. |
| A tenant's disk and image | 6 | 0 or 1 | The disk was reserved twice, under two incarnations. An image that is not sent is counted while the record is created. |
| Publishing the members, and activating | 6 or more, with races | 1 | A new group publishes nothing for 3 s, and the activation records it. |
| Announcing that it is ready | 1 announcement | the same | `deploy` promises that every live gateway serves the name. |

| An operator's deploy, median | Before (5 at once) | After (8 at once) |
|---|---|---|
| Until the app starts | 2.88 s | 0.94 s |
| From then until `deploy` returns | 3.5 s | 0.75 s |
| All, and the worst | 6.4 s, 9.3 s | 1.7 s, 2.3 s |

The changes were not timed one by one. What is left is three calls, one announcement and the founding.

**The condition is the value, and not etcd's revision,** since a restored etcd can give one revision to another value. A write that
is refused proves nothing about the mirror, so it is tried again the old way, with a read. Only a deploy's own writes skip the read. A write
to a member of etcd that has just been lost stays in doubt, and the read used to keep most commands from sending one.

**The plan's read stays.** Planning from the mirror alone would save a fifth of the time. But a client would then have to plan again when its founder found the name
taken, and could not tell a stale mirror from a later deploy, which it must not replace. That was not built.

**An image is left out on trial.** The client sends the request alone, and the node either holds the image from then on or refuses before it has done anything.
Asking first would race with pruning. A tenant has that right only for digests in its own record, where they get only once all bytes have been checked.
A service's record would not do, since a deploy names its digest there before it has sent anything.

## Bursts

Quicker deploys made bursts worse, since the waits had spread them out.

| 400 deploys | Succeeded | A node took a peer for down | Time |
|---|---|---|---|
| 240 at once, without turns | 23 | 2,407 times | 190 s |
| All at once, with turns | 400 | never | 37 s |

The collapse fed itself: a missed heartbeat made dozens of groups elect and start their apps again, 2,858 starts in all.

A fixed number of foundings for each CPU would not have helped, because these ten nodes each take the same four CPUs for their own, as a node does whose CPUs are busy
with a large service. So a node founds one more than it has idle CPUs. That turn comes just before the work. At the start of the deploy it would come 0.4 s too early to
see its own effect. An earlier, fixed limit bounds what etcd and the other nodes must hear of.

Turns lapse, or one app that never becomes healthy would hold a busy node's only place for minutes.
That still let one tenant's stalled uploads hold all four places of a node in a large cluster, and add up to 10 s to every other deploy there.
So while one tenant has all of several places, one turn of another's comes besides (`TestOneTenantsStalledWorkKeepsNoOtherWaiting`). Keeping a place free instead
would have slowed an operator's burst. A single place gets no second, since that would double the foundings on a node with no idle CPU.
