# Erasing

## The problem

`delete --force` frees a name without the group's word. Members that are only cut off go on acknowledging writes, and when they
heard of the deletion they [erased those too](bugs/a-write-after-a-forced-deletion-was-erased.md). So a node tried to find out whether its last write came before the deletion.
It had the files' ctimes, dates that a leader put in the log while it lacked the catalog, and two processes' boot clocks, which it asked about afterwards.

That was mended five times, since a date could leave the log in ever new ways. Two tests still lost writes, and a third kept a copy that it was meant to erase.
No further mending could work: a machine that was off and one that served with a slow clock can have the same bytes on their disks.

## The options

| | Loses a write | Cost |
|---|---|---|
| Go on ordering by clocks | With wrong clocks, or a primary that reaches another catalog | Dates in the log, a lock around every proposal, a call between nodes |
| Keep the data at the nodes that the deleter saw as down. A trial of one line made both failing tests pass. | At a node that is cut off just after the deleter has looked, or that a rebuilt catalog does not list | An operator must erase |
| Never erase without a command | No | An ordinary `delete` would leave a copy on every node that was down |
| **Erase on hearing the command, or what precedes the group's tombstone** | No | An operator must erase after a forced deletion |

## The rule

A node that only *reads* of a deletion erases its copy if the group committed a tombstone, and its own log is of the history that did: its last restart is one that the deletion lists, and its configuration is no later than the one from which the next restart went on.
It sets everything else aside, and never erases what it has set aside.

*Hearing* the command has two steps. The deleter asks each node to stop the service and list what it has, and then tells it to erase what it has listed. `driftwell purge` is the same two steps.
One message would not do. A paused node gets it minutes later, and may acknowledge a write first. With two, the node has stopped before its command ends, however late the order comes.

A node waits four seconds before it sets a deleted service aside. The catalog's watch usually outruns the command, and to set a copy aside writes out its log, on disks that may be full. That wait decides nothing.

The record only has to say which incarnations ended without a tombstone. Those are the forced ones, and all from which a service was recovered. It first said "this one and all before", which made a forced deletion spare the copies of an earlier, ordinary one. So it now has both ends.

The check of histories at first compared only restarts, as the old code had. That misses the case in which restored former members form a second group, and *that* one confirms a deletion. The real group has no restart that the second lacks, and erased itself (`TestTheDeletionOfASecondGroupDoesNotEraseTheFirst`). So a deletion also lists where each restart began.

A power cut after a purge first brought files back, since nothing had synced their removal. That never mattered while a node would erase them again by itself. Now it might keep them, so erasing is durable, and takes the files before the log.

## What it costs

- A machine that was off through `delete --force` keeps the data until `purge`. That is a change of P64.
- So does one that was off through an ordinary `delete`, if its log is damaged or it missed a recovery.
- `delete` makes two more calls to each live node, and returns only when they have erased their files.
- It deleted the dates, but is no shorter: `purge` and the queue's quarantine are more code than they were.

## Beside the previous release

Its logs have dates, which are still read, and have no effect. Its nodes keep a copy if the record lists them as away and the copy has changed since the record's time. The record now has no time, so by reading they keep every full copy.
They do not answer the command's calls, and erase by themselves as before. If one of them runs the command, nobody hears it in the new sense, so upgraded nodes keep more.

## Two cases that the rule first left

**Queued writes after an ordinary `delete`.** A holder that was away erased its writes, though some had got their 202 after the deletion.

| Option | Outcome |
|---|---|
| Erase a write if one of its holders has heard the command, since that one would have refused a later write | Rejected on paper. A record lists the nodes that were *offered* the write, and the correction after a refusal can be lost. |
| Erase if the write's stamp precedes the tombstone | Every stamp does. |
| Keep all of the queue | Ended writes stay listed for long, so most nodes that were down would need a purge. |
| **Keep the queue if a write in it still waits** | Chosen. Any other state is the ledger's word, and so is from before the tombstone. |

An orphaned write counts as waiting, since a mirror that catches up may pass through a later service of the name. The next `delete` erases it where that is heard.
The cost is that a holder which went down with writes on their way needs `purge`, even if another holder has delivered them.

**Nodes of the previous release.** An old witness finds no dates from an upgraded leader, and erases its log. To write dates again until `upgrade finish` would have
saved that log, at an entry for each cut. It would not have saved an old holder's queue. So a deletion that such a node could outlive is refused while one is away.
`upgrade finish` needs that node back or revoked in any case. A node that is cut off in the moment of the command, or goes back to the previous release before it hears, still erases as that release did.
