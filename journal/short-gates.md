# Short gates: what the app and its readers wait for

**State: on wherever there is a write log.** The highest write rate rose by a tenth, and the tails fell a little. A write's median and the node's CPU hardly moved, so [every target is still missed](#on-a-quiet-machine).

**Problem.** The app made 3,070 writes a second on Driftwell and 5,100 bare with its syncs off, and nobody had taken the difference apart.
A write's excess was 5.9 ms, against a target of 4. The guess was that the gate caused both.

## On a quiet machine

281a6441, and that with only this page's changes, ran in turn on a virtual machine of 32 cores: `make bench-capacity BENCHFLAGS='-length 10s -bare=false'`. Every run passed the checker and `verify`.

| Three runs of each | Before | After | Target |
|---|---|---|---|
| The highest rate of writes, a second | 3,146, 3,200, 3,213 | **3,277, 3,533, 3,558** | about 4,100 |
| The primary's node for each, µs | 1,097, 1,041, 1,016 | 1,101, 1,020, 970 | |
| At the peak, a write's excess: p50, ms | 5.5, 5.9, 6.1 | 5.7, 5.6, 6.0 | 4 |
| p99 | 17.3, 17.4, 18.5 | 16.4, 16.4, 18.3 | 16 |
| Its p99 in the app | 8.0, 8.0, 8.3 | 7.2, 7.3, 7.7 | |
| A read's p50 | 1.5, 1.6, 1.6 | 1.5, 1.5, 1.6 | 1.2 |
| p99 | 5.9, 6.1, 6.3 | 5.7, 5.8, 6.1 | 5 |
| Cuts a second | 596, 574, 564 | 505, 511, 499 | |
| For each request, µs: the primary's node | 542, 553, 551 | 557, 559, 566 | |
| Its flusher | 32, 32, 32 | **5, 5, 5** | |
| Both, as a multiple of the app | 1.48, 1.45, 1.45 | 1.38, 1.38, 1.36 | 0.7 |
| The app | 388, 402, 403 | 407, 408, 421 | |

The model below foresaw the fall in cuts, and too much of a fall in waits: it took 2 ms from a checkpoint, which lost 0.7. The node's own CPU rose by 2%, and the app's by as much or more, which flatters the multiple.
Why was not looked for. Usual cuts and a reader's moves are now cheaper, and may be more frequent. The changes were not timed one by one there, nor with an archive, 8 GiB, `linearizable`, `readers: none`, another store or no write log.

**What stands in the way.** A write in a flood now takes 283 µs against the bare app's 196. By the shares below, about 10 are the gate, and at most 30 the program. The rest is not explained: the trace showed no other sleep.
Of the median, 3.5 ms are the cut and the commit beyond the round trip, and no rule for cuts can take more than [0.65](#the-roofline-of-the-gate) from it.

## How the rest was measured

Unless it says otherwise, a figure below is from three nodes and their clients on four cores of a machine whose load was 40 to 150 on 32, with 256 MiB.
Times there are two or three times those of a quiet machine, and only shares, counts and large differences mean anything.

## What the holder of the app's write lock waits for

`perf record -e sched:sched_switch -e sched:sched_waking -g` followed the app's threads in a flood, and temporary timers followed the node.

| | Share | What was done |
|---|---|---|
| The write log's program, twice in each call | 10% of the app's CPU, and half of `pwrite`. Half of that was in `bpf_probe_read_kernel` | It loads fields directly |
| The truncation that ends each checkpoint | 4% of the time, 3.3 ms each | It is answered at once |
| The question for `security.capability` that follows it | 1% | Nothing. The kernel forgets the answer with each change of attributes |
| An empty app, from its last response until the gate has opened | 2 to 4% | A shorter seal |
| Locks, `getattr`, `fsync`, misses of the cache, the limit on dirty pages, faults on the index | No sleep, or under 0.02% | |

**Direct loads.** From Linux 6.17, which the log needs anyway, `bpf_rdonly_cast` lets a program load from any address, and the verifier makes it no call at all.
That replaced some twenty calls of a helper for each write, and the excerpts that had kept their number down. The log's reader also stored its position, and loaded the program's, at each record.
Both are lines of memory that the app's next write needs. It now does so once in 128 KiB. `BenchmarkWriteOfAPage`, beside other nodes' programs, went from 7.0, 8.0 and 7.6 µs to 6.0, 6.5 and 7.0, in turn.

**The truncation waited for the node to read the whole checkpoint out of the log,** since the view had to take the two in order. But it truncates the file to the size that it has.
The kernel holds the file's lock during the request, so the node can read that size from the inode, and answer. Only the times change, and every cut compares those with the kernel's anyway (`capture/touches.go`).
In the server its median fell from 0.7–1.0 ms to 0.06.

## What is inside the shut gate

| A usual cut, medians in µs | Before | Now |
|---|---|---|
| Listing locks, and copying the mapped index | 313 | 111 to 117 |
| All of the mount's part | 552 | 242 to 294 |
| Whether the app and the owners of its locks live | 88 | the same |
| `health` | 800 | the same |

**The flusher is out of it** (`capture/glance.go`). The node reads the list of locks and the index's pages from the kernel's memory, through a program that copies one page to a shared window.

| How to list locks and copy a file with no trip | Verdict |
|---|---|
| The node holds descriptors, as it does for a reader's locks | No. On a mount with the writeback cache, `close` waits for the server, also in a child between its fork and its `exec`. |
| `FUSE_NOTIFY_RETRIEVE` | No. It is a trip too, and may give a page that was never filled. |
| Keep a table of locks from the tracer's records | Not built. It needs a record for each read lock and unlock, ten for one query, and could not recover from a lost one. |
| Walk the kernel's list twice | No. A node that is freed and used again can fool both walks. |
| **Walk it once, between two looks at a count of changes** | Built. A program counts on the tracepoint that the kernel passes while it still holds the list's lock. |

**`health` stays inside.** It vouches for a cut only if no file changes before it answers, so [with the gate open half of the cuts were hidden](prompt-responses.md#the-designs-side-by-side).
To ask it before or beside the seal was worked through. A read of SQLite takes a write lock for a moment, which hides a cut that lists it and spoils one that only hears of it.
And encoding already runs beside `health`, and takes as long.

## The roofline of the gate

Waits could not be compared on the crowded machine. So `BenchmarkRulesForCuts` in `replica/primary/commit` runs the real pipeline on a virtual clock, with the times of a quiet machine, and an app
that runs one write at a time and takes a checkpoint after 130. It leaves out the client and the gateway, about 1 ms. It counts about a sixth more cuts than the quiet machine took. Only the kept rule is in the tree; the other rows changed its constants or its machine.

| At 1,200 writes a second, with live readers | Excess: p50, p90, p99 | Readers' lag, p99 | Cuts/s |
|---|---|---|---|
| A usual seal of 0.6 ms and a checkpoint of 6.4, as before | 4.47, 9.2, 14.7 | 4.2 | 664 |
| 0.4 and 4.4, which was the estimate for the changes above | 4.14, 7.3, 11.3 | 4.0 | 689 |
| **That, and a response waits 0.5 ms for running writes (kept)** | **4.14, 7.3, 11.3** | **3.7** | **588** |
| It waits 1 ms | 4.36, 7.3, 11.2 | 3.4 | 494 |
| It waits 1.5 ms | 4.56, 7.4, 11.2 | 3.0 | 455 |
| It does not wait, and cuts may be 0.5 ms apart | 3.81, 7.2, 11.4 | 4.0 | 815 |
| The second row with `health` for nothing | 3.88, 6.6, 10.5 | 3.7 | 736 |
| **And with seals for nothing: the limit of sealing after the fact** | **3.49, 5.9, 9.8** | 3.4 | 671 |

So a design in which neither the seal nor `health` took any time would gain 0.65 ms at the median, of which `health` is 0.26. Sealing at a past position of the log cannot have that much:
a live reader needs the mapped index as it was then, and `health`'s word, and both exist only while the app stands still. It was not built.
More cuts buy 0.3 ms for 39% more of them, which the limit on bytes does not allow at `linearizable`.

The kept rule also lets a usual cut follow 0.5 ms after the last, where it was 1.5, if no write is running. A prompt cut had often been followed at once by a quiet one.

**Nearer to the app's limit the gate matters more,** as it would on a noisy host. With over four writes in the app no cut is prompt, and the gate then shut after only 1 ms, so the app stood idle for cut after cut.
It now stays open for 3 ms.

| In the model: p50, p99 | 1 ms | **3 ms (kept)** | 6 ms |
|---|---|---|---|
| 1,200 writes a second | 4.13, 11.5 | 4.09, 11.4 | 4.07, 11.6 |
| 1,700 | 5.81, 15.1 | 5.08, 14.8 | 5.02, 16.0 |
| 2,200 | 11.1, 24.7 | 9.8, 23.6 | 9.6, 22.1 |

To let a prompt cut list eight writes gains as much at 1,700, and leaves more in doubt.

**Real failovers.** `make bench-doubts BENCHFLAGS='-failovers 8 -peak-writes 400 -peak-reads 100'` left 2, 0, 0, 0, 0, 1, 0, 0 writes in doubt before this page's changes, and 0, 0, 1, 0, 0, 4, 0, 1 with all but the last rule.
That is one run of each, and too few to tell them apart. Both passed the checker and `verify`.

## Bursts and doubts

A cut during a burst lists every write that queues in the app. In a flood admission lets in 30 to 190, and a cut listed 45 to 88 on the mean. A failover leaves those in doubt.
The commit "commit: cut no burst that would leave many writes in doubt" gave bursts the limit of four that responses have. **It lost, and was reverted.**

| In the model: writes in doubt, p50 and p99 | All bursts are cut | With the limit |
|---|---|---|
| 1,200 writes a second | 0, 5 | 0, 4 |
| 2,000 | 0, 13 | 0, 4 |
| A flood, with live readers | 0, 32 | 0, 4 |
| A flood, without | 11, 48 | 0, 4 |

The model showed no cost. But real floods did, in two pairs of runs of `-bench 'Capacity$' -state-mib 256 -length 6s`, of which the second pair had busier cores:

| | All bursts are cut (kept) | With the limit |
|---|---|---|
| Writes a second | 1,982; 1,488 | 1,816; 1,423 |
| From a seal to its commit, ms | 26; 26 | 61; 50 |
| Sent, as one part in | 53.5; 55.5 | **45.2; 42.4** |
| Listed by a cut | 45; 65 | 1; 1 |

The bytes rise, probably because a large cut has lost the versions of the store's log that its pages were copied from. At the main job's peak the limit gains next to nothing. The better cure is to admit fewer writes to an app that runs one at a time.

## A live reader's move

Each move flushed the reader's files, only to learn which pages of the index it had stored to. That is five wake-ups in a row: the flusher, the server, the flusher twice, and the node.
If the kernel says that all other files are at rest, a small disposable file is now overwritten whole instead (`capture/overwrite.go`). **A move's median fell from 1.08 ms to 0.23.**
With sweeps in steps of 64 pages in place of 24, the flusher fell from 0.07 cores to 0.02.

A quarter of the reads still wait for a move, now mostly for the running reads to end. To move at each commit, and not at the first read that needs it, would spare
the reads that follow their own write about 0.5 ms, and hold up as many others. It was not built.

## What did not pay

- **The encoder** is a third of the primary's node in a flood and a fifth at the peak, and its profile is as flat as [before](cheaper-deltas.md): no function has over a sixth of it, and that one is a copy out of cold memory.
- **A large write.** 300 MiB took 5.5 s by `write` and the same through `mmap`, on four cores for all. Of that CPU, the Raft logs took 19%, the mesh and TLS 16, the collector and page faults 16,
  the relay 10, the encoder 7, the archive 6, checkpoints 4 and the mount 3. No one change is worth a factor.
- **Reading `/proc`** for the owners of locks is 2% of the node. A descriptor that stays open would halve that, for 0.05 ms.
