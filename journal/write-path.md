# The write path: where a write's time goes

**Problem.** At 1,200 bookings a second a write waited 52 ms longer at p99 than the network demands, against a target of about
14, and the primary could take only 1,800 a second. `make bench-capacity` measures both against the bare app.

Unless it says otherwise, a figure is one 10-second run of `BenchmarkPeak` with `-state-mib 256 -peak-reads 1200`, with all
three nodes and the clients on one 8-core AMD EPYC virtual machine. "Intel" is 18 cores of a shared 32-core one. **Both changed
speed by up to 1.7 times within an hour**, as the time to encode an ordinary cut showed, and p99 follows that closely: one
build gave 14.6 ms when that took 0.86 ms, and 21 ms when it took 1.1. So compare only within a table. Stage times came
from timers that were patched in for the purpose.

## It is SQLite's checkpoint

Eight or nine times a second, one write makes SQLite copy about 700 scattered pages from its log to its database. Every write
behind it waits, which is a tenth of them. So the p99 is the median of that event, and is not in collections, scrubs or the
volume's checkpoints. Medians, in ms:

| | At first | One goroutine, trickle | Borrowed blocks | Helpers, drafts |
|---|---|---|---|---|
| Commit | 93a6144 | 7d7fceb | f75b68e | f321391 |
| Checkpoint: waiting for the app | 5.4 | 7.3 | 5.4 | 5.0 |
| its flush | 12.1 | 3.1 | 2.8 | 2.7 |
| from its seal to its commit, less the round trip | 9.2 | 8.0 | 5.3 | 2.4 |
| An ordinary cut: flush | 1.0 | 0.57 | 0.43 | |
| encoding | 2.4 | 1.6 | 0.89 | 0.86 |
| Cuts a second | 184 | 268 | 404 | |
| **Excess wait, p50** | 17.2 | 10.5 | 4.8 | 4.5 |
| **p99** | **51.6** | **39.5** | **19.6** | **14.6** (18.4 when repeated) |

The bare app's own p99 is 4.2 ms on that machine.

## The flush

- **A thread for each request, against one for all.** go-fuse starts a goroutine whenever none is reading, so a flush had up to
  64 queueing for the view's lock, each asleep and each woken in turn. A write that takes 3 µs spent 860 µs in the handler on average.
  `capture/fusedev` reads the device itself and answers in line: 11 µs.
- **Trickling.** While writes run, the flusher starts the writeback of large files every 1.2 ms, or 0.2 if it finds much. That
  slows the app, which shares the kernel's locks, and gains more than it costs. On Intel the app's part went from 3.9 to 6.1 ms, the
  flush from 8.2 to 2.2, and p99 from 23.3 to 20.1. The first version trickled every file, SQLite's mapped index too, and lowered
  capacity from about 1,750 to 1,640 a second. The guess is that stores waited for their page's writeback; small files are now left out.
- **Two helpers in a long burst, and drafts** (below), two runs each in turn:

  | p99, ms | With drafts | Without |
  |---|---|---|
  | With helpers | **14.6, 18.4** | 15.7, 18.4 |
  | Without | 18.1, 20.9 | 20.5, 19.2 |

- **Locks that sleep.** Drafts first made things worse (30 ms), and on Intel so did helpers. A `sync.RWMutex` writer sleeps at once and a
  `Mutex` after a microsecond, and in a virtual machine waking takes 50. Copies and checksums moved out of the volume's locks, which
  now spin for about 20 µs. On Intel p99 went from 29–40 ms to 20.

## The encoder

- **Borrowing** a source block that is in memory, instead of copying it, and **recalling the anchors of every block**, instead of reading
  and sketching what is overwritten, took a booking from 365 to 325 µs in a single-threaded trial, and a checkpoint's page from 18.6 to
  14.1 µs. The index grew from 17 to 22 MB a GB. Cuts are also shared out from 48 blocks, not 128.
- **Drafts.** Blocks that have trickled in are encoded 64 at a time before the cut is sealed. A draft is used if the cut wrote all of its
  blocks, and any that changed again are sent again. That takes 2.2 ms from a checkpoint's commit, though only about 1 from p99.
- **Nothing else helped**, in the same trial on Intel, where a booking took about 550 µs:

  | | CPU | Bytes |
  |---|---|---|
  | Profile-guided compilation; pinning to a core; the coder's range in registers with a one-block cache of sources | no change | |
  | Giving up on arrays after six failures; and then fewer short copies; or wider searches later | no change | +2%, +5%, +16% |
  | No search for arrays at all | −4% | +7% |
  | 16 bookings to a cut, not 3 | −9% | −9% |
  | No self-check, which cannot go | −19% | |

  Huge pages for every process changed nothing on the running system either.

## The gate

- The ledger is written while the cut waits for running writes, not after: 0.2 ms less for each cut, and 1 ms under a flood.
- Under a backlog the gate stays open for 20 ms between cuts. At first that let so many into a slow app that no cut was quiet, so it now
  lasts only while the oldest running write is under 15 ms.
- **Not draining behind a long write** (7c774c5, removed in 230df38). Others were let in while one unusually long write held up a cut, to share
  that cut. p99 was 32.9, 21.8 and 21.8 ms, against 20.5, 21.0 and 17.2 with the gate shut: they only made the long cut longer.
- Cuts are already on demand, at least 2 ms apart, and an entry is already sent while the local disk syncs.

## Round trips to the mount

A request that the app waits for costs it two wake-ups, of some 60 µs each, and the server 10 µs of work. A rollback journal makes nine for
each booking. A cold 8 GB database misses three times in each, at 150 µs a miss (`perf trace`).

So after a name changes, or two misses come close together, the server waits for the next request awake, on at most a quarter of the node's
processors. The rollback journal's highest rate went from 820 to 1,197 a second (`BenchmarkCapacity -journal delete`), for 0.7 of a core more.
Small reads are answered in line while they are quick. The device is watched through a one-shot epoll, because the runtime's poller
otherwise wakes a thread for each request, with the kernel's queue locked.

## Memory

The kernel caches the block file, and the mounts cache what their apps touch. For Quaystall at 8 GB that is the state once, and its indexes again.
Those second copies are the encoder's sources, so dropping them would put the disk in the commit path; that was not built. But an app that
read all of its state had all of it twice. Now what the primary's app reads in order is dropped from the block file's cache, and the scrub
reads without caching (Linux 6.14 and later). After `cat` of a 1 GiB file, and again after a scrub, none of the block file was cached.
An app that reads all of its state at random still has it twice, in memory that the kernel can take back.

## Where it stands

93a6144 and the final write path in turn on Intel, at the full 6,000 requests a second: `make bench-capacity BENCHFLAGS='-state-mib 256 -length 8s'`.

| | Before | After | Target |
|---|---|---|---|
| Writes a second | 2,127, 2,396, 2,532, 2,159, 1,588 | 4,640, 4,786, 3,515 | |
| The bare app with fsync, in the same runs | 1,598, 1,994, 1,174, 2,347, 508 | 2,177, 2,072, 1,496 | |
| Their ratio | 1.33, 1.20, 2.16, 0.92, 3.13 | 2.13, 2.31, 2.35 | 2: met |
| p50 excess of writes, ms | 12.0, 9.2, 7.9, 7.7, 21.0 | 6.6, 5.5 | |
| p99 | 42, 35, 31, 34, 59 | **21.8, 17.7** | 15: **missed** |
| CPU of node and flusher against the app's | 1.83 to 1.88 | **1.67, 1.59** | 1: **missed** |

The last run was stopped before its second half. The bare app's rate with fsync swings with whatever else uses the disk. With its syncs off it makes 4,400 to 7,900 a second.

Two more runs had checkpoints twice as large (563677f, removed in cb29c39). They made 4,967 and 5,231 writes a second, but had stalls of up to 100 ms,
and so a p99 of 66 and 50. The guess is that on a small state their freed slots outgrow the spare ones and get punched. It is not proven:
one of six further runs with the smaller checkpoints had such a stall too, on a disk that others were using.

**On 8 cores, with all nodes and clients on them, it is worse.** Capacity was 2,977 against 2,931 a second at f75b68e, and at the end, with the machine
slower, 2,517 against 1,827. **At 8 GB** there, with 3,600 requests a second, p99 was 28 to 51 ms once warm in one run, and 53 to 96 in two
when the machine was slow, against the bare app's 5.3. The first 15 to 20 seconds after a deploy left a backlog of 1.5 to 2 s in two of these three runs. A fourth, run under
`perf` and before the gate held back writes that only queue, never cleared its backlog in 20 s. The app's
serial work is about 40% of the time at 1,200 a second, so a machine that is 1.5 times slower has little left.

**Encoding misses its target of 10 ms a MB** for SQLite with a write-ahead log: 12.1 and 13.0, against 13.0 and 11.7 for 93a6144 in turn with it on
the slowed machine, and 12.4 at 8 GB. What a block gained, smaller cuts and parts lost. The ratio is 1/47 to 1/50, down from 1/51. The rollback journal
takes 4.1 ms at 1/112, and bbolt 6.3 at 1/90.

**The rollback journal misses 1,200 a second:** 1,197 in the one run above, and 860 to 980 in the others. In one of those the bare app made 511 with
fsync and 3,972 without.

**CPU.** Under a flood of writes the node's time goes to the encoder (half), HTTP to clients and to the app (a fifth), the mount (a tenth), and then
the live reader, the scheduler and checkpoints. At the peak, reads make HTTP the largest. Cuts 3 or 4 ms apart instead of 2 saved at most 3% on Intel, and
no change of p99 stood out from the noise in 15 runs.

### What to try next

- **Take the checkpoint's pages without a request each.** The app's part and the flush are 8 of the 15 ms, and a page costs about 12 µs, mostly in the kernel.
  FUSE over io_uring would batch them, but is switched off in this kernel.
- **A native filesystem with changes tracked** would end the round trips, the misses and the rollback journal's limit. It was not built: it needs the state
  on disk as plain files, made ready before a failover, and another way to catch stores to mapped pages and to make a cut atomic.
- **Read ahead of a cold app,** and keep a standby's mount warm, since the first seconds of a primary weigh more in a day's p99 than all of the above.
- **Check a delta only for its syntax** where its sources were verified by checksum a moment before. That is up to 8% of encoding (an estimate).
- **Releasing an answer at the gateway** was not built. It would help only clients at other sites, and half of a busy continent's are at the primary's,
  so it cannot move a p99.

## On separate machines, at 8 GB

Twelve 8-core virtual machines, Quaystall at `session`, a fifth of the requests writes, and the nearest other voter 10 ms away. These
machines changed speed by up to 1.7 times from one minute to the next, which hides any gain between two runs. So a temporary patch
switched between variants every 1.7 s within one run of about a minute, and timed each stage. Compare within a table, and a column, only.

**Where the time goes** at 6,000 requests a second, in ms, with the changes below:

| | Median | p99 |
|---|---|---|
| A cut waits for running writes (the p99 is SQLite's checkpoint) | 1.0 | 15.5 |
| Flush and seal: an ordinary cut; a checkpoint's 850 blocks | 1.0; 2.9 | 3.8; 10.7 |
| Encoding: the same two | 2.3; 12.5 | 8.4; 19.5 |
| From proposal to commit, of which 10 is the round trip | 11.0 | 15.5 |
| **A write, from its arrival at the primary to its release** | **22** | **58** |

So the p99 excess is still about 48 ms against a target of 25. It is a checkpoint's stall, flush and encoding, one after another. [tail.md](tail.md) has later measurements.

### The encoder's workers waited for one lock

A checkpoint's cut took 20 ms to encode with eight workers, though it needs only about 40 ms of CPU. The CPU profile showed nothing, but an execution
trace did: in 2 s the workers spent 0.9 s asleep on the lock of the volume's block cache, and 1.2 s waiting to run after it. Encoding is one stage
for all cuts, and it was busy for two thirds of the time, so it also set the capacity. The cache now has 64 locks. In the same change the list of a cut's
blocks, which takes about 1 ms for a large one, is made after the gate has opened.

| Requests a second | 6,000 | 8,000 | 9,000 |
|---|---|---|---|
| A write's mean and p99 in ms, with one lock around each read of the cache | 33, 70 | 63, 135 | 107, 182 |
| with 64 | **26, 58** | **46, 97** | **67, 115** |
| Encoding a large cut, median | 22 → 12.5 | 27 → 17 | 36 → 21 |

The run at 9,000 lasted 62 s, and every request was answered. That is close to the limit: a write waits three times as long as at 6,000.

### A primary that wakes cold

After a restart or a sleep, a new mount knew of no hot blocks, so the app missed nearly four times in each write and made about 700 a second.
But the volume's index is a journal, and the difference between its first record and its last is what has changed lately. That is now what a
reopened volume calls recent, and the flusher asks for 16 spans at a time instead of one. Waking straight into 6,000 requests a second, one run each on
the same machine, with 16 spans in both:

| | Writes a second, from 2 to 6 s | The median write queues for under 5 ms after |
|---|---|---|
| No hot blocks | 730 | 24 s, when the load ended |
| From the index | 1,360 | 4 s |

The index knows nothing just after it has been rewritten, and is not asked if it goes back to the volume's creation. Those starts are as cold as before.

### Wrong guesses, and what was not kept

| Tried | A write's mean time in ms, without → with | |
|---|---|---|
| No early writeback | 40 → 50 | A checkpoint's flush takes about 20 ms. It stays. |
| Cuts 5 ms apart | 40 → 48 | |
| Cutting on while the encoder is behind | 40 → 46 | |
| No parts below 256 blocks | 30 → 33 | Small cuts gain from their parts too, now that those run side by side. |
| 8 ms between cuts under a backlog, not 20 | 46 → 44 | Within the noise. |
| The self-check reuses the sources that the search read | 46 → 43 | Too little to weaken the check for. |
| A volume's checkpoint is due by the bytes in memory, not by the bytes written | 26 → 27; 46 → 42; 67 → 61 | Half as many checkpoints, but no better at p99, and a flood of rewrites would lengthen the log. |
| Four threads for Go code, not eight | 26 → 29; 46 → 58 | The price of the CPU that `internal/threads` saves. |
| Short time slices for the app and the flusher | 30 → 29; 47 → 51 | |
| 32 times the CPU weight for the containers; two cores for the app alone | 29 → 31; 29 → 29 | |

- The last two rows followed from seeing the app wait in the kernel's run queue for longer than it ran, with a third of the cores idle.
  They shortened the app's own part by a sixth at best, and lengthened the encoder's.
- The logs' syncs were suspected too. They take 0.6 ms at the median and 3 at p99.
- A higher `GOGC` seemed to help, but switching back to the usual value starts a collection, so that comparison was worthless. Collections do matter:
  at 8,000 requests a second there is one every 2.6 s, and most coincide with a burst of slow writes. No source has a tenth of the allocations,
  and a larger heap would break the [bounds on memory](bounds.md).

## A primary that is starved of CPU

[Reads have since been made to leave such a machine](starved-machines.md). When its host withheld 20 to 45% of the time, a primary fell to 12 cuts a second and refused most writes, while its
reader went on serving. A dev cluster does the same with two cores for each node, `noise_percent: 30`, and 600 writes and 2,400 reads
a second: 5 cuts a second. In one such run the medians were 83 ms with the gate open, 33 waiting for running writes, 36 for the cut
with `health`, **268 for encoding** and 65 for the commit. Those 1,070 blocks need some 40 ms of CPU, so the guess is that the
encoder's workers queue behind the requests' goroutines.

Settings took turns within each of two runs. The machine was itself overloaded, and none stands out from the noise, so none was kept.

| Writes a second | First run | Second |
|---|---|---|
| As it is | 226 | 339 |
| The gate open for at least 60 ms | 282 | |
| No `health` | 280 | |
| Under a backlog, a quiet cut only every 100 ms | 320 | 348 |
| Eight times the primary's CPU weight | 323 | 230 |
| Refusing reads while writes queue, with all clients at the primary's gateway | | 265 |
