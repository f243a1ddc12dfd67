# What a request costs the primary's machine

**Problem.** At the main job's peak Driftwell took about twice the CPU of the app that it served, so an 8-core primary had nothing to spare.
The aims, against ee1446f, were half the machine's CPU at `linearizable` and a third less at `session`. **Both are missed.**

`make bench-cost` plays the peak of the reference day on twelve nodes, with the primary in Tokyo and a copy in Seoul, Paris and New York.
Every figure here is from an otherwise idle 32-core AMD EPYC virtual machine that held all nodes, clients and the network. Its host was shared,
which moved CPU by a few percent and p99 by a third or more.

## Results

`make bench-against AGAINST=<ee1446f's program> BENCHFLAGS='-length 8s'`, at fb6b0d3. Each build had a cluster of its own, with 8 GiB of state and a primary confined to 8 cores, and
they took turns under load, three times. Every answer passed the checker.

| At the peak | `linearizable`: ee1446f | fb6b0d3 | `session`: ee1446f | fb6b0d3 |
|---|---|---|---|---|
| **Cores of the primary's machine** | 4.45, 4.52, 4.87 | 4.32, 4.16, 4.35 | 4.35, 4.04, 4.08 | 4.39, 4.23, 4.25 |
| Change in the median | | **−4%** | | **+4%** |
| Its node | 2.75, 2.79, 2.98 | 2.67, 2.55, 2.69 | 2.80, 2.50, 2.50 | 2.71, 2.59, 2.62 |
| A gateway's node | 0.55, 0.56, 0.55 | 0.40, 0.39, 0.41 | 0.54, 0.50, 0.50 | 0.43, 0.43, 0.44 |
| Writes' median excess, ms | 1,661, 1,165, 709 | 23, 30, 32 | 275, 34, 43 | 23, 18, 20 |
| their p99 | 2,062, 1,643, 1,199 | 167, 201, 251 | 1,153, 249, 348 | 189, 65, 207 |
| **Half as much again:** cores | 6.33, 6.20, 6.06 | 5.27, 5.50, 5.36 | 5.32, 5.32, 5.35 | 5.34, 5.31, 5.24 |
| writes' median excess | 2,994, 1,012, 1,948 | 65, 72, 56 | 56, 70, 79 | 37, 38, 49 |
| **The peak's writes alone,** once: cores | 2.73 | 2.51 | 2.87 | 2.62 |

- **The primary's machine takes about as much CPU as it did, and keeps up where ee1446f did not.** A primary that is far behind takes few and large cuts, which are cheaper,
  so the comparison flatters ee1446f, most of all at `linearizable`. It had also begun cold, and was still improving in the last turn.
- Half as much again is 8,700 to 8,800 requests a second, and this build answered all of them at both levels.
- The waits are several times those on [separate machines](tail.md). That was not traced. The guess is the one virtual disk, which held all eight copies. The generator was 2.1 to 3.1 ms late at p99 in the turns at the peak.

### Earlier, at 256 MiB

`make bench-cost BENCHFLAGS='-state-mib 256 -length 8s -apart=false'`, with `DRIFTWELL_BINARY` set to each build in turn, three times, and one generator for both.
The later build answers [linearizable reads at copies](read-index.md), which is most of its gain at that level. Its threads were fitted to 65%, so the last change
[below](#what-was-tried) gives back about 2% of the machine. It was not run at 8 GB.

| Cores | `linearizable`: ee1446f | after | `session`: ee1446f | after |
|---|---|---|---|---|
| **The primary's machine** | 5.91, 5.80, 5.89 | 4.44, 4.73, 4.38 | 4.61, 4.45, 4.61 | 4.07, 4.35, 4.23 |
| Change in the median | | **−25%** | | **−8%** |
| Its node | 3.20, 3.12, 3.22 | 2.51, 2.76, 2.55 | 2.68, 2.57, 2.67 | 2.30, 2.49, 2.40 |
| Its containers | 2.42, 2.37, 2.35 | 1.67, 1.66, 1.60 | 1.64, 1.62, 1.65 | 1.56, 1.57, 1.58 |
| A gateway's node, at 1,350 requests/s | 0.56, 0.56, 0.57 | 0.57, 0.60, 0.56 | 0.57, 0.57, 0.57 | 0.55, 0.60, 0.58 |
| Writes' p99 excess, ms | 41, 33, 26 | 47, 27, 63 | 26, 41, 27 | 91, 31, 55 |
| Seconds that the run's cores waited for the host's | 95, 134, 22 | 175, 8, 189 | the same | the same |

The p99 follows the last row, and the generator was over 2 ms late in six of the twelve runs. In each build's quietest run it is 26 to 31 ms, so it has not improved, and misses 25.
A gateway was no cheaper then, although fewer threads saved it 15%. [The cause](#gos-monitor-thread) has been found since.

**Half as much again,** on a primary confined to 8 cores (`-load 1.5 -home-cores 8`, 10 s, one run each): all 8,760 requests a second were answered at both levels, with
5.5 and 5.0 cores. Writes' p99 excess was 71 ms at `linearizable` and 35 at `session`.

## Where the time goes

The profile is flat. This is the primary's node at `session`, by `perf`, with the kernel's time included. It was taken at half the peak, on a busy machine.

| Share | |
|---|---|
| 26% | Encoding: two thirds is the search, and a fifth is decoding the result to check it. |
| 15% | Its own gateway's requests, through to the app. Of that, net/http's reading and writing is 4. |
| 13% | Forwarded requests, through to the app. |
| 14% | Raft, the log's syncs, and reading and writing peers' connections. |
| 13% | The mount's requests, and taking cuts. |
| 10% | Go's scheduler and its monitor thread. |
| 4% | Moving the reader. |

No function of ours has 3%. All system calls together are 28%, and none of their callers has more than 2.3. So no one change to the hops can
give a third of the machine, of which the app's containers are more than a third themselves.

## What was tried

A temporary patch let each setting be changed while the cluster ran. The settings took turns for 2 s each, three times, and these are the medians,
in cores. Compare only within a table.

| First run, 8 threads unless it says otherwise | Node, `session` | `linearizable` | Flusher | Writes' median excess, ms | |
|---|---|---|---|---|---|
| as it was | 2.88 | 3.36 | 0.26 | 15.5 | |
| 32 threads | 3.01 | 3.66 | 0.26 | 12.1 | |
| 4 threads | 2.58 | 2.70 | 0.26 | 11.6 | **led to the change below** |
| 3 threads | 2.29 | | 0.24 | 18.3 | too few: p99 was 59 ms, against 42 with 4 |
| Calls and replies wait 0.5 ms to share a write | 2.85 | 3.32 | 0.26 | 13.7 | no gain, and reads wait longer |
| Cuts at least 6 ms apart, not 2 | 2.81 | 3.14 | 0.24 | 14.6 | at `linearizable` it added 2 ms to the median |
| Cuts at least 10 ms apart | 2.76 | | 0.21 | 15.6 | |
| Each cut encoded as one part | 2.72 | | 0.26 | 15.7 | 13% fewer bytes, but a checkpoint then gets one core |
| No early writeback | 2.86 | | 0.24 | 13.0 | no gain |
| No self-check of deltas | 2.75 | | 0.27 | 10.6 | only a bound: a wrong delta would stop every backup |

- **Wrong guess: that batching the hops would pay.** A cut releases three or four answers, to as many as twelve gateways, so there is next to nothing to put
  in one write. Frames that meet already share one.
- **Wrong guess: that cuts have a large fixed cost.** Half as many saved 4%. The cost is by the page, and a booking dirties 12.
- **The number of threads matters most.** Each hand-over between goroutines wakes a thread if a processor is idle, which is dear in a virtual machine.

| Second run, `session` | Primary's node | A gateway's | A backup's | Writes' excess: median, p99 | |
|---|---|---|---|---|---|
| 32 threads | 3.03 | 0.70 | 1.65 | 12.1, 37 | |
| At least 8, as before | 2.81 | 0.70 | 1.58 | 14.1, 46 | |
| Fitted to the load, at least 2 | 2.52 | 0.59 | 1.46 | 12.0, 40 | |
| The same, with larger parts | 2.46 | 0.60 | 1.46 | 14.0, 41 | |
| That, and at least 1 | 2.53 | 0.44 | 1.49 | 22.3, 51 | |

Those runs fitted the threads to be busy 65% of the time, which gives the primary four or five. Its tail was in doubt, so a third run took seven turns:

| Third run, `session` | Primary's node | A gateway's | Writes' excess: median, p99 | |
|---|---|---|---|---|
| At least 8 | 2.83 | 0.73 | 13.1, 34 | |
| At least 2, busy 65% | 2.68 | 0.63 | 12.4, 43 | |
| At least 2, busy 50% | 2.77 | 0.63 | 13.7, 36 | **kept** |

The second and third runs disagree about the tail, but a database's checkpoint is encoded on all threads, so a price is likely. The p99 matters more than 2% of a machine.
`internal/threads` now acts on 8-core machines too, where it used to do nothing. One thread saves a
gateway another quarter. But writes waited longer in all four settings that allowed it, and one slow system call would hold up a node's heartbeats.

**A faster HTTP library.** A server that slept 0.3 ms in its handler and wrote 400 bytes took 468 to 474 µs of CPU for each request with net/http. With fasthttp 1.80 it
took 358 to 408, and 430 to 435 behind its adaptor for `http.Handler`. That is about 0.1 core at the primary's own gateway, or 2% of its machine. fasthttp has no HTTP/2, and does not
notice a client that leaves, by which queued requests are cancelled. It was not adopted. Parsing the app's answers is 2% of the node, with their reads, so that was left too.

### Go's monitor thread

Profiles of a gateway's node under the same load differed in one place. The runtime's monitor thread had 1.5% of the samples at ee1446f, and 17% later. Any system call that may block
wakes it, and the socket calls that bypass the scheduler had been [deleted](deletions.md) on the evidence of a primary, where other calls keep it awake anyway. They are back.
In turn with the build before, at a third of the peak on a crowded machine, a gateway took 0.21, 0.21 and 0.21 cores against 0.26, 0.25 and 0.26. The primary's node gained 3%, and its monitor thread still has 7%.

### Small savings

These were each too small to time. Buffers for Raft's messages and for the app's answers were a fifth of the bytes that the primary allocated,
and are now reused or sized once. Signatures reuse their HMAC. The free disk is asked for every 5 ms, and not three times for each write (1.2% of the node became 0.3).

## What would reach the aims

- **Take the reads off the primary's machine.** With the peak's writes alone it takes 2.5 to 2.6 cores, which is 36% less than ee1446f's whole peak at `session` and 44% less at `linearizable`.
  So that would just reach the first aim, and no routing of reads can reach the other.
  Those are the reads of its own site. A second copy at that site would take them, but would be one of only five. Sending them to the next site adds 30 ms to each.
- **Do less for each cut and page.** Cuts twice as far apart save 7% of the machine, and add 1 ms to a write's median. Rarer checkpoints of the volume, huge pages and no collector at all
  save 2 or 3% of the node each ([the runs](tail.md#two-designs-for-the-checkpoint-and-smaller-changes)). All of them together would not give a sixth.
- **Learn what an app wrote, and not which pages.** Encoding, the mount, the flusher and moving the reader are about 1.3 cores, and all work on the 50 KB of pages that
  a booking of 200 bytes dirties. Nothing that knows no file format was found to avoid that.
