# Disks that hang

**The problem.** Liveness was a node's heartbeats, which need no disk. With a primary's filesystem frozen while nothing was
uncommitted, the service stopped for good and the node's health check said 200. Followers depose a leader only over an entry that
fails to commit, and this one never got as far as proposing any. A frozen backup stayed "up", so it was never replaced, and the
log filled. Both were found by freezing a node's disk from outside.

## Options

| | |
|---|---|
| Each member watches its own progress | Rejected on paper. It needs a deadline around every place that can touch the disk (the log, the volume, images, mounts, containers), and the goroutine that would report may be behind the same lock. A sleeping member does no work, so would find out only when a request needs it. |
| The leader judges its followers, and they judge it | Rejected on paper. From outside, a hung disk looks like a narrow link, and the groups have no heartbeats to carry a judgement while they are idle. |
| The process exits | Rejected on paper. A thread that waits for a frozen filesystem cannot be killed, so the process would linger with its sockets open, and afterwards every member would count as crashed (I8). |
| **The node probes its disk, and withdraws from the mesh** | Chosen. All of a node's members share the disk, so one probe speaks for all. To the rest of the system it is a partition, which leases, elections, repair and the gateways already handle, and the simulation covers. |

The probe writes one block in place and syncs it. A sync alone would not do: on a frozen filesystem nothing is dirty, and it returns at once.
Between the timer and the closing of the connections nothing touches the disk, or takes a lock that a user of the disk holds. The
log was the exception, since one handler's mutex is held while it writes to standard error. It now goes through a queue.

A part of a disk can hang by itself, so the calls of the logs and volumes [are timed too](bugs/one-file-that-hung-stopped-a-service.md).

## The timeout

The same write and sync, five times a second, on a development cluster's disk. The machine was shared, with a load average of 55.

| The disk | Probes | Median | Longest |
|---|---|---|---|
| Idle | 40 | 0.9 ms | 7 ms |
| Under `dd conv=fsync` of 2 GiB, over and over: 110 GiB in 50 s | 222 | 21 ms | 100 ms |

That disk is fast. A throttled cloud volume or a spinning disk can stall for seconds, and disks that share a storage server stall
together, so that a short timeout would take all nodes down at once. Hence 10 s, although 2 s would have done here. It was not measured on such
disks. A probe costs about 0.4 ms of CPU, which every 2 s is 0.02% of a core.

With the primary's disk frozen, writes resumed after 10 and 11 s in the two cases that never recovered before.

## An early verdict

Ten seconds is long for a client. Under steady writes it seldom applied, since the others commit without the primary's disk. It did when a request had to wake a service, start its app or read its volume.

| | |
|---|---|
| A timeout of 2 s for all | Rejected on paper. Disks that share a server stall together, and every node would withdraw. |
| Tell peers of the stall, and let them treat it as a suspicion | Not tried. A sleeping service's followers do not know that a request waits, and gateways would go on waiting for the stuck primary. |
| **Withdraw early, on more evidence** | Chosen (`watchdog/early.go`). It reuses withdrawal, and adds only a question to peers, which an older node's refusal answers with no. |

The evidence is that a request waits, that the disk has finished no write for 1.4 s, that a quorum of other voters can write at once, and that this disk has not stalled in ten minutes.
The last bounds the cost of a wrong verdict to one failover in that time. Such a failover is not free: a long request that would have outlived a stall of 2 s ends in doubt.

Three sites, on four cores of a machine with a load average of about 100. The primary's filesystem is frozen while its service sleeps, and then one write is sent.

| | Three writes took |
|---|---|
| Before | 10.8, 11.2 and 10.7 s |
| After | 2.0, 2.1 and 2.3 s |

Under 200 requests a second, no node withdrew when all three disks froze together for 3 s, four times. Nor did one when the primary's froze for 1 s fifteen times, or for 3 s six times, since no request waited for it.
The time for one file that hangs was checked only on a fake clock. No throttled cloud volume or spinning disk was tried.

**Without the ten minutes' rest,** a second hang is found early too (`TestAHangIsFoundEarlyThoughTheDiskHasStalledBefore`). But in virtual time a disk that kept stalling for 5 s then withdrew its node 94 times in 500 s,
and three kinds of disk that were only slow counted as hung. That attempt was undone.

## Not solved

See [the open list](open.md#promises-and-availability).
