# What a round trip to the mount costs

**Problem.** Two kinds of app spend most of their time waiting for the mount. One opens SQLite anew for each transaction, and makes
[17 round trips for each write](capture.md#round-trips-for-a-rollback-journal). The other reads 20,000 small files, and makes
[one for each](capture.md#round-trips-for-a-small-file). The aims were 0.6 of the bare write rate, and three times the bare time. **Both are missed.**

The figures are from otherwise idle 32-core virtual machines, each variant in turn with ee1446f, three times. Machines differed by a tenth, so compare only
within a table. `make bench-files` runs both apps, and `DRIFTWELL_BINARY` chooses the build for the first. Its runs here lasted 3 s.

## Results

| | Bare, syncs off | ee1446f | Before the changes on this page | Now |
|---|---|---|---|---|
| Writes a second, 32 clients | 1,327, 1,488, 1,416 | 477, 490, 469 | 318, 344, 352 | 416, 437, 427 |
| Of the bare rate | | 0.34 | 0.24 | **0.30** |
| Writes a second, 64 clients | | 443, 477, 459 | | 403, 427, 434 |
| The node's CPU for each write, ms | | 1.3–1.5 | 2.5–2.8 | 1.8–1.9 |
| A warm small file, µs | 11.8–12.4 | 111–128 | 53–63 | 47–59 |
| Times the bare time | | about 10 | 4.6 | **4.5** |

ee1446f's small files were timed on the second machine below, by a test that first writes them through the mount. The server took 48 to 50 µs there.

**`chown -R`** makes two round trips for each file, and the server fell asleep between them. It now polls, as it does between opens. In three pairs of
`BenchmarkChown` on four crowded cores, a file took 101, 164 and 101 µs, against 217, 220 and 203. The disk took 3.5.

## The fall since ee1446f

**Most of it was the short time slice,** or rather what comes with it. During a run of opens the server kept to one thread, and slept in `poll` and not in Go's poller. That was made for
crowded machines, but this app opens a file every millisecond, so it ran that way on idle ones too. Keeping the thread and leaving out only the slice was as slow.
The server now keeps to its thread only if it cannot poll, or has found the machine crowded. On two cores beside six busy loops, a cold small file took 198 to 242 µs, and 218 to 255 before.

**The server also fell asleep five times in each write.** It polled for 150 µs after an answer, but a trace showed the app working for 200 to 550 µs between some of its requests. It now polls for 400 µs.
An app that creates, renames or removes a file now and then pays for that with 250 µs more of the node's CPU each time. Quaystall with its write-ahead log does none of those and opens no file once it has started, by the mount's counters, so neither change touches it.

**A tenth is still not explained.** On one machine the gap was 6%, and within ee1446f's range. These were suspected, and are not the cause:

- The fitting of threads: eight fixed threads were no faster.
- The commit pipeline and admission: the last write of a cut waits 6 ms for its commit in both builds, and with 32 clients writes seldom queue at the gate.

## What was tried

The commit "fusedev: remove the trials of where the server waits" removed the losers.

| First machine | Writes a second, 128 clients | A warm small file, µs |
|---|---|---|
| ee1446f (one run timed out while it built its images) | 433, 421 | |
| Keeping to one thread with a short slice, as it was | 361, 353, 339 | 54, 59, 58 |
| One thread, the usual slice | 364, 356, 371 | |
| Any thread | 408, 383, 417 | 49, 55, 57 |
| Any thread, polling for 700 µs after each open too | 437, 481, 438 | |
| On the caller's core at `SCHED_IDLE`, sleeping between requests | 391, 410, 386 | 57, 54, 50 |
| The same, polling | | 47, 48, 51 |
| On the caller's core, at `SCHED_IDLE` only while it answers | 333, 365, 347 | 58, 60, 60 |

| Second machine | Writes a second, 32 clients | A warm small file, µs |
|---|---|---|
| ee1446f | 501, 544, 555 | 111–128 |
| One thread only where polling fails | 448, 437, 466 | 49, 50, 48 |
| That, with eight threads | 437, 469, 448 | |
| That, polling for 400 µs (**kept**) | 458, 512, 517 | |
| Polling for 700 µs | 501, 512, 502 | |
| That, and the server clears set-ID bits, which saves one getattr | 491, 513, 527 | |
| A second thread spins on the caller's core, so that it never halts | | 65, 57, 58 |

**Wrong guess: that serving on the caller's core would win.** Neither side then has to wake a halted core. But the kernel wakes the caller on its own core only if the server there has the
policy `SCHED_IDLE`, and both pay for two context switches and for the releases, which otherwise run beside the app. It was no faster than polling on another core.
Go code at that policy could also be starved while it holds a lock, and changing the policy around each answer cost all that was gained.

## Where the time goes

A write takes 0.7 ms bare and 2.3 ms on the mount. By a trace of the requests and by `perf`, on a shared machine:

- The server answers in about 20 µs, with the system call that wakes the app. The app's next request comes 20 to 50 µs later at the soonest. Seventeen of each are about 1 ms.
- The app's own code runs slower between its sleeps. Its user time for a write rises from 0.4 ms to between 0.55 and 0.95.
- With 32 clients the app is idle for 12% of the time, because one cut answers them all and none has a write to send until it commits.

With no container, cuts or replication at all, the app reached 0.35 to 0.38 of its bare rate on the mount. With the app and the server confined to one core it reached 0.39 to 0.56.
So no way of waiting gets to 0.6. That needs fewer round trips, and all but one of them are the kernel's policy under the writeback cache.

A warm small file takes 12 µs bare, 21 with no opens sent, and about 50 with them. Three times the bare time leaves 15 µs for a round trip, which is less than waking the app takes here.

**Not tried.** FUSE over io_uring is switched off unless a machine's administrator turns it on, and it was off on these machines. It would serve each request on its caller's core, as the trials above did.
