# Responses that leave with prompt cuts

**State: on wherever there is a write log.** It takes 1.1 to 1.5 ms from a write's median and about 2 from its p99, and adds up to 0.6 to the p99 of reads.
The median is 5.3 to 6.1 ms, which misses the target of 4. The highest write rate has hardly moved.
[Short gates](short-gates.md) has what followed.

**Problem.** At 1,200 writes a second, a write waited 8 to 10 ms beyond the network at the median, against 0.8 for the bare app. About a third of that was
the wait for a quiet cut: for the gate's turn, for the other writes to finish, for the flusher and for `health`. A prompt cut needs none of these.
But no reader can be shown one, so responses that left with one [made reads wait](write-log.md#the-stalls), for as long as a whole checkpoint of the database.

## The choice

A prompt cut releases its responses (`commit/prompt.go`). With live readers it does so only if a usual cut was sealed within about 4 ms after it.
Nothing has to be foreseen: a commit takes a round trip, and by then the next usual cut has been sealed or has not. So a write that ends just before a
checkpoint waits as it used to, and holds up no read.

The usual cut is taken at the first moment after 1.5 ms at which no write is running, since that holds up nobody. The gate shuts for it only after 3 ms.
Without live readers it comes every 10 ms, for snapshots and backups, and to admit files to the log.

## The designs, side by side

The commit "trial: let rules for releasing responses take turns in one run" has them all, with `bench/trial.sh`, which gave these figures. Variants took turns every 1.5 s,
for 6 s each in all, under `BenchmarkPeak`'s load with 1 GiB on a quiet virtual machine of 32 cores. Every run passed the checker and `verify`.
A cell has two runs at `session`. Times are in ms, and CPU is that of the primary's node and flusher for one write and four reads.

| With live readers | Write's excess, p50 | p99 | Read, p50 | p99 | Cuts/s | CPU, µs | Sent | Listed by a cut |
|---|---|---|---|---|---|---|---|---|
| Responses wait for a usual cut, as before | 6.4, 7.6 | 17.4, 19.1 | 1.4, 1.6 | 5.0, 6.1 | 317, 280 | 2,659, 2,869 | 1/53 | 0.3, 0.4 |
| They always leave promptly; a usual cut after 5 ms | 5.3, 5.9 | 15.4, 16.3 | 1.4, 1.5 | **8.0, 8.6** | 596, 579 | 2,813, 3,014 | 1/47 | 1.2, 1.3 |
| Only if a usual cut is within 7 ms; one after 5 | 5.2, 6.1 | 16.1, 16.8 | 1.3, 1.5 | 7.4, 8.4 | 582, 554 | 2,679, 2,899 | 1/49 | 1.1, 1.4 |
| Within 4 ms; one after 3 | 5.5, 6.1 | 16.4, 17.2 | 1.4, 1.5 | 6.3, 6.4 | 608, 579 | 2,752, 2,941 | 1/49 | 1.2, 1.3 |
| **That, or at an idle moment after 1.5 (kept)** | **5.3, 6.1** | **15.6, 17.3** | 1.4, 1.6 | **5.6, 6.1** | 634, 587 | 2,732, 3,029 | 1/48 | 1.1, 1.3 |
| Within 4 ms, but prompt cuts only while no write runs | 5.9, 6.4 | 18.0, 18.0 | 1.4, 1.5 | 6.0, 6.1 | 448, 423 | 2,705, 2,910 | 1/51 | 0.3, 0.2 |
| Within 4 ms, and the gate open while `health` is asked | 5.7, 6.3 | 17.5, 18.8 | 1.4, 1.5 | **19.8, 23.1** | 588, 563 | 2,852, 2,936 | 1/48 | 1.0, 1.2 |

In one run at `linearizable`, the first, second and fourth rows gave writes 7.6 / 19.6, 5.8 / 17.5 and 6.0 / 18.4 ms. Their reads had a p99 of 16.0, 18.9 and 16.7,
with a round trip of 10. They sent 1/43.9, 1/41.3 and 1/41.0, which is why prompt cuts are 1.5 ms apart and not 1.

**What it costs.** The primary's node takes 3 to 6% more CPU, and a backup's 12 to 15%. **A failover leaves more writes in doubt:** those that its last committed cut has listed.
The last column counts them, as about 1.2 in place of 0.35. That is a mean over cuts, and [real failovers](#writes-in-doubt) showed that it hid a tail. The sixth row has no such cost, for under half of the gain at the median
in one run and most of it in the other, and less of the gain at p99. Choose it if doubts matter more than a millisecond.

**On a machine that is out of CPU, more cuts make things worse.** With all nodes and clients on four crowded cores, at half the rate, the median rose from 15.5 to 18.8 ms.
So prompt cuts now grow rarer as usual ones grow slower, until none fits between two. That remedy was not timed.

## Writes in doubt

`BenchmarkDoubts` kills the primary's node again and again, and counts the writes that end `in-doubt`. It ran with `-state-mib 64 -failovers 24 -peak-writes 400 -peak-reads 100`
and live readers, on four cores of a machine that was far out of CPU. In each of two runs, two rules took turns for two failovers at a time. Both runs passed the checker and `verify`.

| Run | Responses leave with | Each failover left | In all |
|---|---|---|---|
| 1 | usual cuts only, as before | none, twelve times | 0 |
| 1 | prompt cuts | 0, 0, 2, 0, 0, 12, 0, 23, 7, 5, 0, 1 | 50 |
| 2 | prompt cuts | 0, 0, 0, 0, 0, 5, 2, 1, 14, 17, 7, 0 | 46 |
| 2 | **prompt cuts that list at most four (kept)** | 0, 0, 0, 4, 0, 0, 0, 0, 10, 0, 0, 0 | 14 |

**The guess of one or two was wrong for a starved machine.** Writes pile up in the app there, and a prompt cut listed the whole pile, for which a usual one would have waited.
Such a machine is also the likeliest to be replaced. So while more than four writes would be listed, responses wait for a usual cut, as they used to.
A burst, or a write that outlasts a usual cut's patience, can still list more: the old rule once left 18, in an earlier run of ten at 600 writes a second.
In its twin with prompt cuts and no limit, the six failovers before the machine grew crowded left 2 in all, and the last four 42.

The limit was added after the waits above were timed. **What it costs them has not been measured.**

Also, a restore to a busy time now more often lands on a prompt cut, and warns that the state may hold part of a write.
And a failover can lose the last acknowledged changes to a `disposable` file, where a wrong declaration used to mislead only readers.

## What was not built, and why

- **Sealing at a past position of the log.** The log could share one order with the recorder of locks, and a position with no write running and no lock held can be found
  afterwards. But a live reader also needs the mapped index of the database as it was then, and nothing records stores to a mapping. It could be copied only while the app stands still.
  Such positions are also no more frequent than idle moments, which the kept design already takes: about 400 a second, of 1.1 ms each.
- **`health` outside the gate** is sound, because a cut is hidden if any file changes before the answer. That happened to 47% of them, which is the last row.
  To excuse the changes of later writes would undo [an earlier fix](bugs/health-vouched-for-a-half-that-it-had-waited-out.md), since no write to a file names its request.
- **`health` beside the flusher's pass.** A read of SQLite takes a write lock for a moment, which spoils the pass. At most 0.4 ms of a shut gate could be saved.
- **An open gate during a prompt seal.** It lasts 0.3 ms, 350 times a second, so the mean write would gain 0.02 ms.

## Found on the way

**Prompt cuts did not take the times that a failed call had moved,** because no response left with them. They now read a logged file's times from its inode, and ask the flusher only
if those differ from the view's. That also spares a usual cut one of its two trips to the flusher. It was not timed by itself.

**Without readers there were no prompt cuts at all.** Reads at the primary store into SQLite's index, and soon tore a copy of it. The file was then flushed until some file was next
opened or closed, and a flushed file rules prompt cuts out. A torn copy is now tried again, and a file that was given up is copied again after 16 cuts. On the quiet machine, with the fault,
writes waited 10.6 / 28 ms and a cut took 1.5. The fix was timed only on crowded cores, at 500 writes a second: a usual cut took 0.8 ms, and prompt ones took the median from 14.8 to 13.6.

**A rollback journal** gets few prompt cuts, as before: 9 a second among 83, in one run on crowded cores, which sent 1/106 against 1/109. Its waits there were noise.
bbolt maps its file and gets none. Neither it nor PostgreSQL was timed, nor an archive or 8 GiB.

## Where a write's 5.3 ms go

| | ms |
|---|---|
| From the seal to the commit, less the round trip. Encoding is 0.55 of it | 2.1 |
| The seal: 0.3 for a prompt cut, and 1.0 for a usual one, of which `health` is 0.4 | about 0.6 |
| Waiting for the gate, the next cut, or a usual one to come close (by subtraction) | about 1.2 |
| The client, the gateway and the app, taken to be as for a read | 1.4 |

So with no gate and a free seal the median would be about 3.5 ms. A cut for each write would send more than 1/40.

## The highest write rate

It is 2,940 a second, against 2,750 before, in one run each. The bare app makes 4,800 with its syncs off, and 1,860 with them. So both targets are missed: 0.61 times and 1.58 times.

The app runs one transaction at a time, so the rate is set by how long that takes and by how long the app has nothing to do. The bare app takes 208 µs, and here it is 340.

| For each write | µs | How it is known |
|---|---|---|
| The app is idle for a quiet cut, 22 times a second | 55 to 70 | Timed on the quiet machine, in a run in which prompt cuts had mostly stopped and a cut took 7 to 9 ms. The torn copy may be why |
| The write log's program, twice in each of 34 calls | about 40 | A profile on crowded cores |
| The truncation that ends each checkpoint | up to 20 | `perf trace` there. It makes two requests of the mount |

The rest is not explained. The app had no misses of its cache, and never waited for the kernel's limit on dirty pages.

**The truncation waited for writeback.** A flood takes few usual cuts, and only those swept. So the kernel began its own writeback, during a checkpoint, and a truncation waits for all that is under way.
Once 10 MiB are dirty, any cut now sweeps a file that is at rest. On crowded cores that took a truncation from 6.5 to 3.0 ms, and the rate from 1,324 to 1,429 a second, in one pair of runs.
On the quiet machine no gain showed, in the run that had few prompt cuts. Writeback gives way to a prompt cut, since it would spoil its pass. No gain of that has been shown by itself.

**Wrong guesses.** That the encoder or the cuts during bursts were the limit: without those cuts the rate was 2,408, against 2,539. That a longer open time under a backlog would show the gate's cost:
admission lets over 100 writes into the app, so there is often no backlog at the gate, and cuts came as often as before.
