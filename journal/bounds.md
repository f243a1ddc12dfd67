# Bounds: slow down, then refuse

**Problem.** An app can write faster than any link or disk can take, in one request or with none. The first
back-pressure only shut the gate to new requests, and refused them with under 96 MiB of disk free. Reading it
against a flood showed four holes. Nothing slowed a request that was already running, or a background writer, so each cut could
be larger than the one before. An upload could be spooled into the last free byte. The log kept for absent members
was sized once, at start. And the first thing to meet a full disk was the log that all of a node's services share.

## Slowing an app

| Option | |
|---|---|
| Let it run, and make one huge cut | Rejected on paper. A log cannot be trimmed inside a cut, so every voter, witnesses included, would need room for all of it. |
| Freeze the container | Rejected on paper. It stops the threads that only read, and its health check. |
| **Stop taking the kernel's writeback** | Chosen. The kernel then slows exactly the threads that write, as it would for a slow disk. |

The mount is held whenever the gate is shut for the quorum's sake. Three things go with that:

- The kernel would still take a share of the machine's memory in dirty pages, so the mount's limit is set to 32 MiB.
  Quaystall did not notice: write waits were 15 ms at p50 and 31 ms at p99 both before and after
  (`-bench BytesWriteAheadLog -state-mib 512`, one run each on 8 quiet cores).
- A cut freezes the app as soon as its passes have brought 16 MiB. A background flood on 2 Mbit/s links was stopped
  after a first cut of 41 MiB.
- A request's deadline does not count the time for which the mount was held. Otherwise a slow link would look like a
  hung app, and get it killed.

Entries in flight are limited to about what committed in the last two seconds, so a narrow link gets a short queue and
new writes are refused instead of admitted to a long wait. When the encoder is behind, the next cut waits for it up to
20 ms with the gate open, so that answers share a cut. Neither was measured on its own.

## Disk

A node gives way in steps (`replica/diskspace`, and the table in [replication-cost.md](../docs/reference/nodes.md#bounds)).
A primary does not ask how full its followers are: an answer would be stale by hundreds of megabytes. Each member guards
its own disk, and a follower that drops entries slows the primary only if the quorum needs it.

`DELETE` requests may dip into the reserve and the quota's margin. That is a guess about what they do, but without it
a full service could never shrink.

## When refusing writes does not help

The log's limit lets slow copies catch up. In two cases no wait could empty the log, and the service needed an operator.

**One cut larger than the limit.** A migration commits as one cut (I12), and a log cannot be truncated inside a cut. So the primary
waited for room that could never come, five times, and the deploy failed. A cut of over 128 MiB now raises the limit by its own size until
the log is truncated. Only the largest such cut counts, or a slow backup could raise the limit without end. The disks are then the
only bound, so the rehearsal, which knows how much was written, asks every member for its free space. With a 16 MiB limit, a 300 MiB migration deploys in 14 s.

**A lost backup, and no room for another copy.** The test has 350 MiB of state, 660 MiB free at the witness, and 4 MiB/s of writes.

| Option | Writes stopped after |
|---|---|
| Before | 144 MiB |
| Truncate on the primary's checkpoint alone | Rejected on paper: saved writes would be on one disk (I7). |
| Send the witness one merged difference since the backup's checkpoint | Not built. It would bound the log by the size of the state, which is just what the witness has no room for. |
| Let the log grow until a member's disk reaches its reserve | 428 MiB, or 103 s |
| **First give the witness a copy if it fits at all, and otherwise do that** | Not in the test's 120 s. The log is truncated again. |

The guess was that the longer log would be enough. It only buys time, but is kept for a state that does not fit. The first try at the
tight copy made things worse: the files arrived, and then the image was refused, because an image must leave 384 MiB free. The image now comes first.
A filling log also shortens the wait for a lost copy from a minute to 10 s. `status` warns as soon as no other site has ample room.

## Measured

`go test -tags seccomp ./test/e2e -run TestBounds -v -full-size`, on a shared 32-core machine. Peaks, in MiB:

| | Primary's memory | Backup's | Witness's | Primary's disk | Witness's disk, of 768 |
|---|---|---|---|---|---|
| 2 GiB VACUUM, then a 1 GiB upload, under bookings | 801 | 503 | 112 | 6,931 | 281 |
| 4 GiB background flood round a 256 MiB file | 541 | 259 | 94 | 849 | 458 |

In the first, SQLite itself holds the database twice, once in its write-ahead log. The second was run before the test
forbade a failover, which could then end the flood early ([bugs.md](bugs.md)). Since then, at 768 MiB, it has taken 540 and 579 MiB.

**A wrong guess.** The first run peaked at 927 MiB, and the queues to followers were suspected. A heap profile showed
109 MB of encoder workspaces instead: a `sync.Pool` had kept one for nearly every CPU, though at most eight are in use.
They are now on a short stack. The test's flat limit of 640 MiB was still passed, and was itself wrong: the index and
the tree of blocks grow with the state, and Go's collector doubles them. The limit now has a term for that.
It went by the disk in use, and so also raised the limit of the full-size flood, to as much as 685 MiB. That had no such reason, since
its state is 256 MiB and the rest of its disk is backlog. Now only the full-size VACUUM has the term, and all else is held to 640 MiB.

In a flood about 260 MB are live, nearly all in the volume's cache and in bounded queues, and the rest was the collector's
headroom. So a node now runs with `GOGC=70`, unless that variable is set. The three hardest tests at their usual sizes went
from 511–589 MiB (one run each) to 398–508 MiB (two each). What that costs in CPU was not measured, and the benchmarks'
figures in this journal and the others predate it unless they say so.

## Not solved

- While a large cut crosses a narrow link, reads at the primary wait behind it too. Readers at other copies do not.
- One request that outgrows the disk cannot be told `ENOSPC`. Its primary goes back to the last commit, and the request
  ends in doubt. What it had committed stays until the app removes it. (A way was [found later](tenants.md#bounding-what-an-app-writes).)
- The bounds are for each service. Many services flooding one node at once can take that many times the memory.
