# Why a write waits longer than the network demands

**Problem.** The steady p99 excess of writes should be at most 25 ms on separate machines. It had been measured at 35 ms for ee1446f and
at 48 since, and whole days had medians of over 20 ms. Was that a regression, and what would remove it? [write-path.md](write-path.md) has the earlier work.

**The target is still missed: 27 to 30 ms on a quiet host, and 45 to 60 on a busy one.**

Unless it says otherwise, a figure is from Quaystall at `session` with 8 GiB, on an 8-core virtual machine, with its backup, witness and clients on three others.
The primary got 1,200 writes and 2,400 reads a second, which is about its part of the main job's peak. A temporary patch switched between variants every 1.2 s,
and timed each write from its arrival at the primary to its release, less 10 ms. The round trip was really 11.5 ms, which about makes up for the gateway's time being left out.
Each variant had 7 to 18 s in all, so p99s that differ by a tenth are the same. Times are in ms.

## It is mostly the host

One build under one load, within ten minutes, on one virtual machine whose host other tenants used more and then less:

| Median, p99 | Quiet host | Busy host |
|---|---|---|
| A cut waits for running writes (the p99 is SQLite's checkpoint) | 0.2, 8.2 | 0.9, 15.2 |
| Flush and seal: an ordinary cut | 0.6, 2.1 | 1.0, 4.4 |
| a checkpoint's 820 blocks | 3.1, 8.3 | 4.4, 10.7 |
| Encoding: an ordinary cut | 1.1, 3.4 | 2.1, 7.8 |
| a checkpoint's | 5.9, 9.9 | 8.9, 20.8 |
| From seal to commit, with encoding, less 10 | 4.1, 12.0 | 6.2, 18.7 |
| **A write** | **7.5, 29** | **13.9, 50** |
| Cores in use on the machine | 4.4 | 5.0 |

- **Every stage slows together,** the app's own included. On the busy host the app's threads waited for a processor for about as long as they ran, with a third of the cores idle.
  An idle virtual core takes long to wake, and a write wakes dozens of threads in a row.
- **Near its limit the app turns a small slowing into a long wait.** It runs one write at a time, and none while a cut is flushed. With all 6,000 requests a second entering at the primary's
  own gateway on the busy host, the median was 19 and the p99 68. On another machine that median was 29 while it lost 1% of its time to the host (`st` in `vmstat`),
  and about 190 a minute later, when it was losing 18%. That may explain the whole days' medians, but their hosts were not measured.
- **So the 35 and the 48 cannot be compared.** In turn on one machine, writes waited less than at ee1446f in [all twelve pairs](cost.md#results), so there is no sign of a regression.
  The medians there were 18 to 32 ms on a host that was not busy, so the host is not the only thing that can slow every write.

On the quiet host the p99 is one checkpoint of the database from end to end: 8 in the app, 3 to flush and 6 to encode, and then the backlog's own run, cut and commit.

## Two designs for the checkpoint, and smaller changes

Compare only within a table.

| Quiet host | A write: mean, p99 | A checkpoint's flush, encoding | Node's cores | |
|---|---|---|---|---|
| As it was, 8 threads | 9.5, 29 | 3.2, 5.9 | 2.57 | |
| **Encode blocks as they are written back,** before the seal | 9.3, 30 | 3.8, 2.8 | 2.53 | not kept |
| **Cut at once,** with no longer intervals under a backlog | 9.1, 27 | 2.7, 5.7 | 2.49 | not kept |
| Both, and cuts 1 ms apart | 9.3, 30 | 3.8, 2.7 | 2.65 | |
| Cuts 4 ms apart, not 2 | 10.1, 28 | 2.9, 5.8 | 2.43 | |
| No self-check of deltas | 8.3, 27 | 2.7, 4.8 | 2.38 | only a bound |
| 5 threads, as `internal/threads` would choose | 9.0, 28 | 2.9, 6.1 | 2.37 | **kept** |

Encoding early is the code that "state, socket: delete four mechanisms whose gain is within the noise" removed, tried again now that the encoder's workers
share no lock. It has all but 17 of a checkpoint's blocks ready by the seal. But it competes with the app and the flush, which lose what the encoder gains: the p99 of
a write's time in the app rose from 9.3 to 12.5. On the busy host it gave 17.8 and 51, against 17.8 and 50. The longer intervals exist for overloads, and cost nothing here.

| Busy host, 6 threads | A write: mean, p99 | A checkpoint: encoding, seal to commit | Node's cores | |
|---|---|---|---|---|
| As it was | 16.0, 51 | 9.6, 15.1 | 2.69 | |
| One comparison of the two versions, and answers before old blocks are freed | 15.2, 45 | 8.0, 13.4 | 2.64 | **kept** |
| That, and the index updated beside the next cut | 15.0, 46 | 8.2, 13.7 | 2.65 | |
| The volume's checkpoints at 120 MiB, not 32 | 15.6, 46 | 9.0, 14.7 | 2.60 | needs 200 MB more |
| Early writeback twice as often; under half as often | 16.1, 50; 16.1, 48 | | 2.70; 2.67 | |
| No helpers for the mount's bursts; four | 17.1, 53; 16.5, 48 | | 2.66; 2.73 | |

The change that was kept only removes work. It takes 1 to 2 ms from a checkpoint's commit, which is too little to be sure of in the p99.

| Quiet host, each pair by itself | With: mean, p99 | Without | Node's cores | |
|---|---|---|---|---|
| The CPU weights of the containers and the primary | 11.4, 39 | 12.0, 41 | 2.51, 2.56 | **kept:** a write's time in the app is 1.7 against 2.0 |
| One collection in 2.6 s | 9.1, 30 | 8.7, 29 | 2.38, 2.32 | |
| Huge pages for the node's heap | 9.1, 29 | 10.1, 36 | 2.50, 2.58 | not kept |

- **Wrong guess: that the collector makes the tail.** Without any it is 1 ms shorter, so removing pointers from the heap cannot gain more.
- **Wrong guess: that fitted threads are too few for a large cut.** On the busy host five gave 18.7 and 60 against eight's 17.8 and 50, and in a second pair 17.6 and 47 against 17.8 and 51.
  They saved 0.15 to 0.2 core each time.
- The gain of huge pages is overstated, because they were split during the other variant's turn. Go leaves them to the machine's setting, and they would keep memory that a quiet node now gives back.
- Keeping idle cores awake, with a loop of the lowest priority on each, was no test of anything: the loops had a control group of their own, and took their full share.

## What is left

A checkpoint's 8 ms in the app and 3 in the flush are the price of taking each page through FUSE, and [no way of waiting](round-trips.md) for its requests changes that much.
What remains to try is FUSE over io_uring, and machines whose cores are not shared.
