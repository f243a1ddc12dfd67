# Wake-ups from a seal to every copy

**Problem.** A cut is about 1 KB, yet a witness, which only appends it and says so, spent 1,000 µs of CPU on each and slept 18 times.
With responses leaving at prompt cuts, there are more cuts. The aims were half of a follower's CPU, and a primary's node at 0.7 of its app's.
**Both are missed.** A witness takes 0.73 of what it did, a replica 0.78 and the primary's node 0.93.

## The roofline

One sleep and its wake-up cost 50 to 100 µs in a virtual machine, and Raft's step under 20. So what counts is how often a thread sleeps.
These are the hand-overs between goroutines for one cut, counted from the code. Each wakes a thread if a processor is idle.

| | Before | Now | The least |
|---|---|---|---|
| Leader of two followers | 9: sync, two appends, two acknowledgements, apply, a notice, and two for the poller | 4 | 3: two acknowledgements and its sync |
| Witness | 4: poller, inbox, sync, acknowledgement | 2 | 1 |
| Near replica that is read | 8: those, decoding, and poller, inbox and apply for the notice | 5 | 2 |
| Near replica that is not | 8 | 2, and an apply every 20 ms | 1 |
| Far replica that is read | 8 | 3, and a sync every 10 ms | 1 |
| Far replica that is not | 8 | 2 every 10 ms | |

A sync also sleeps twice in the kernel. So a voter that commits wait for must sleep three times for a cut. A witness now does so 8 times, and did 13, at 1,200 writes a second.

## What each change gains

`make bench-commit BUILDS=... BENCHFLAGS='-length 3s -home-mbit 10000'`: 1,200 writes a second, almost no reads, and 0.45 cuts a write. The replica is 10 ms away and the witness 14.
Five builds took turns on a quiet guest with 32 AMD EPYC cores. A change was taken out by setting its constant so that it never applies. Each cell is the median and range of nine turns.

| µs for a write; sleeps | Primary's node | Replica | Witness |
|---|---|---|---|
| None of the three | 1,772 (1,596–1,887); 11.4 | 586 (550–727); 7.1 | 283 (253–296); 5.9 |
| Only messages without a hand-over | 1,676 (1,505–1,767); 10.9 | 572 (511–701); 6.6 | 247 (212–260); 5.1 |
| Only batches | 1,681 (1,593–1,786); 10.9 | 514 (458–596); 7.0 | 278 (255–295); 6.0 |
| Only the slower monitor thread | 1,758 (1,651–1,839); 11.4 | 550 (533–635); 6.0 | 232 (226–255); 4.3 |
| **All** | **1,649** (1,544–1,780); 10.0 | **457** (433–498); 4.9 | **207** (194–236); 3.6 |

The app took about 1,020 µs. Cut and commit, less the round trip, went from 4.2 ms to 3.9 at the median, and from 13.8 to 12.5 at p99. That is within the noise.

**Messages without a hand-over.** The sender writes a small message itself if the socket has room, and the connection's reader steps the group itself. Both decline whenever they could
wait or pass an earlier message. The reader also declines during elections and catching up, which read the disk and would hold up other groups.

**Batches** (`group/pace.go`) are limits on rates, so an entry that comes alone never waits. A member tells that it is not needed from the time that commits take:
if that is less than its round trip, they happen without it. That needs no new message, and ends by itself when a nearer voter slows down or dies.
A far learner's entries ride with the commit notices that it gets anyway, so its reads are as fresh as before. `pace_test.go` shows that, with 1,000 entries a second and round trips of 10 and 100 ms:

| Each second | Before | At most, now |
|---|---|---|
| The leader's syncs | 1,000 | 210 |
| A far copy's syncs | 1,000 | 110 |
| Messages to a far learner: if it is read; if not | 2,000 | 1,010; 110 |

Voters were at first sent batches too, as when the table of CPU was made. That [slowed a failover](bugs/batches-slowed-a-failover.md), so they now only sync in batches.
The price is up to 10 ms on the commits that are under way when the near voter dies. And the first read of a busy copy after two seconds without one may wait while 20 ms of cuts are decoded.
Ocean distances, reads' waits and failovers were not timed on real processes.

**Go's monitor thread** was the surprise: 33% of a witness's samples, 18% of a replica's and 6% of the primary's. Any ordinary system call wakes it, and it then polls every 70 µs until all processors are idle,
which they are not while one is in `fdatasync`. A sync now gives up its processor first, and the monitor's timers may be 300 µs late. It is down to 17, 10 and 5%.
The slack is kept short because a goroutine that finds every processor in a system call waits twice the slack. Threads inherit slack, so it is taken back from those that the monitor starts, and from containers.

**Locks.** A group reads its log's bounds and last term from a snapshot, and the mesh's table of nodes is read without a lock. Neither showed in the profiles of one service, and neither was timed.

**A write that comes alone,** as most do in a fleet, made each copy poll 50 times for its checkpoint, and each of a driver's workers wake twice more to retire. Now a copy wakes twice, and a worker lingers only if it is busy. That was counted, not timed.

## Wrong guesses, and what was not built

- **That locks mattered.** A write took the log's 131 times, but with no contention.
- **That hand-overs were most of it.** Removing half of them saved a witness 13%. A thread that is already spinning takes the next goroutine for free.
- **Every notice riding on the next append** would add half a cut's interval to reads of one's own writes. So only copies that nobody reads get that.
- **Syncing on the reader's goroutine** would save one more wake-up. But a slow disk would then hold up confirmations of reads, for every group from that node.
- **A raw `fdatasync`,** unknown to the scheduler, would leave the monitor asleep. But a disk that hangs would then stop the next collection, and with it the node.

## What is left

| Share of a replica's CPU, at 600 writes a second | |
|---|---|
| Decoding and storing cuts | 23% |
| The log's syncs, and receiving | 23% |
| Go's scheduler and monitor | 19% |
| Moving a live reader, which had few reads, every 20 ms | 13% |
| The standby's cache | 8% |
| Scrubbing and checkpoints | 10% |

Half would need the standby and an idle reader to fall behind, which a failover and the next read would pay for. At the primary, Raft with its syncs and sockets is now 10% of the node,
and the encoder 17%. Requests are 31%, and cuts, the mount and the reader 21%. With a free log and a free encoder the node would still take more than its app.

## Large writes

`BenchmarkLargeWrite` has an app save four random files of 256 MiB, one after another, with all three nodes on one disk that takes 1.9 GB/s. These are three runs on the quiet guest.

| | MB/s | Seconds of CPU: primary's node | Replica |
|---|---|---|---|
| Before, at 20 Gbit/s | 178, 179, 185 | 19.4, 19.5, 18.3 | 9.3, 9.4, 8.9 |
| Now | 176, 197, 186 | 15.8, 15.9, 16.0 | 7.3, 7.2, 7.0 |
| Now, at 1 Gbit/s | 112, 113, 114 | 18.6, 17.5, 17.5 | 8.2, 8.1, 8.0 |

**So a link of 1 Gbit/s is nine tenths full, and on a faster one the aim of half the disk's speed is missed.** The app itself computes for 3.6 of those 5.8 s, so the node's own limit is not known.
The three nodes write five bytes for each of the app's, which allows 380 MB/s on that disk. Stores through `mmap` took as long as writes, on four shared cores: 5.2 and 5.8 s for 384 MiB.

The saving came from [faster sketches](quarter-anchors.md), not compressing random bytes, reading and storing runs of blocks, and keeping the log's buffer. They were not timed apart.
The rest is flat: TLS and sockets 16%, Raft and the log 17%, the mount 12%, encoding 11%, the collector 7% and checkpoints 5%. An entry is still copied into about seven fresh buffers.
