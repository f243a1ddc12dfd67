# A warm standby

**The problem.** A new primary stopped writes for about a second, and then took 15 to 20 s over its backlog. That one event set the main job's score,
after planned moves as well as faults. On a cold mount a write of Quaystall's cost 1,030 µs against 340, all of it in misses of the page cache. Filling
the cache during the stop [had been tried](handover.md#a-cold-primary-and-a-backlog-that-never-cleared): it lengthens the stop by as much as it fills.

So the mount is made beforehand. [docs/reference/placement.md](../docs/reference/placement.md#standbys) says what an operator sees, and the comment of `capture.Standby` how it works.

## Keeping a mount right with nobody in it

A primary's mount uses the kernel's writeback cache, under which the kernel believes only itself about a file. Asked directly (Linux 7.3):

| | |
|---|---|
| The server reports another size, mtime or ctime | ignored |
| A page is stored past the end | the file grows, and nothing is dirtied |
| `utimensat` through the mount | sets mtime, keeps the cache, and sets ctime to the present |
| `truncate` through the mount | shrinks the file, and drops **all** of its cache |

| Design | |
|---|---|
| Look up every name, and follow every change of one | The prototype. A rename, an unlink or a truncation dropped the whole mount, and the app saw old times. Mending that means following hard links, absent names and renamed directories. |
| **Give the kernel no names** | The flusher pins each large file by its inode number. Names cannot go stale, the app's first lookup brings the right mode, owner and link count, and a file that shrinks is unpinned and filled again, by itself. |
| Use a reader's kind of mount, whose sizes and times the server sets | Not built. The writeback cache is chosen when a mount is made, and a primary cannot do without it. |

**Small files are left out.** With [prefetching](capture.md#round-trips-for-a-small-file) a cold one costs as many round trips as a warm one.

**A file's ctime cannot be made exact.** No call sets it. Ignoring the difference would have let it go backwards at the next failover, so the promotion writes
the kernel's value into the volume, and the first cut replicates it. `TestAPromotedMountIsIdenticalToAFreshOne` compares all of `lstat` and every byte after
random histories, and allows only that.

**The view is not swapped.** The prototype put the head beneath the mount, and relied on the mount being idle. Now the standby's own view becomes the head.

## What to cache

| Source | Covers | Misses |
|---|---|---|
| Blocks that changed in the last two to four minutes, from comparing two trees | all that is written, mmap included; a new copy has its copy's duration | what is only read |
| Blocks that the primary's mount had to serve, sent with each request to stand by | reads and page faults | pages that were cached before the app wanted them |
| Blocks that this copy's readers had to be served | what the clients near the successor read | services without readers |
| The whole state, up to 1 GiB | small services | |

`mincore` or `cachestat` on the primary was rejected. It says what is cached and not what is used, and one `cachestat` of 8 GiB took 100 to 220 ms.

## Who stands by

The leader decides, because only it sees requests: a service that is only read sends its copies nothing. A request lapses by itself, so no message is needed when
a leader dies or a service goes quiet, and an idle service has no goroutine or timer for it. The same request serves a planned move, which waits for its answer.

## The container

A container is created on the standby, and waits just before its `exec`. That takes the container's part of a start from 26 ms to between 0 and 5. The app itself
cannot start early, since it may cache what it reads. Setting up can look inside the state, for a working directory or along `PATH`. The standby refuses and counts
such lookups, and a container that caused one is thrown away. Connections between nodes were already made ahead, and every copy already kept its delta index.

## What it gained

`make bench-failover BENCHFLAGS='-state-mib 2048 -failovers 1 -length 6s'`: 6,000 requests/s from impatient clients, 8 cores for each copy, 10 ms between them, disks in
memory. Three runs of each in turn, at "bench: the stop and the backlog of a failover and of a handover" and at "standby, container: create the next primary's container beforehand".

| | Without | With |
|---|---|---|
| Handover: writes stop, ms | 180, 200, 193 | 87, 126, 57 |
| Failover: writes stop, ms | 942, 724, 748 | 746, 699, 635 |
| Failover: writes that were 100 ms late | 2,651, 2,367, 1,971 | (6,642), 1,635, 1,240 |
| Failover: the last of those, s after the stop | 1.5, 1.6, 1.2 | (5.0), 0.9, 0.8 |
| Writes answered in the first second after it | 1,740, 1,444, 1,614 | (909), 1,963, 1,879 |

In the run in brackets the host kept the virtual machine's processors waiting for 184 s in all, against 16 to 26 in most of the others. In the next it was 65 s. Both had some
late writes about five seconds after the handover, which the third did not, and that was not traced.

2 GiB is kind to a cold mount. At 8 GiB the prototype had cleared a backlog in 1.4 to 1.8 s, where ee1446f took 7 to 12. On twelve separate 8-core machines at 8 GiB
(`BenchmarkMove -cluster`, one run, before the container was made ahead), the standby held 260 to 275 MiB and was promoted in 9 ms. A handover's backlog took 2 to 4 s there, and
a failover's 12 s, because that primary managed little more than the load even when warm.

What is left of a stop, from the events of the runs above:

| | Failover | Handover |
|---|---|---|
| Until the successor leads | 630 to 700 ms, nearly all of it noticing | 17 to 44 ms from the drain |
| The last catch-up and the promotion | 1 to 8 ms | 8 to 11 ms |
| The app, from `exec` until it is healthy | 23 to 55 ms | 15 to 36 ms |
