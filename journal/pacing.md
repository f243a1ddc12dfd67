# Pacing an app that makes a large file

**Problem.** A response waits for all that was written before it (I2). A job that stored 200 MiB of random bytes, with links of 100 Mbit/s and a round trip of 20 ms,
held reads that touched no file for up to 6 s at a time. The bounds allowed that: 32 MiB in the kernel, 16 more during a cut's passes, and 64 on their way.

**The roofline.** The link carries 1.2 MiB in 0.1 s. A read waits for the rest of one cut and for all of the next. So for 0.5 s a cut may have about 2.5 MiB.

**What is built.** Once a cut would add 4 MiB to the state, `commit/pace.go` allows only as much growth in flight as has lately committed in 100 ms and two round trips.
Beyond that the pipeline stalls, as it already did at its other bounds. `capture/pace.go` lowers the kernel's limit on dirty pages to match, since nothing else can stop one
writer and let the app's other threads run. Pacing ends 5 s after the growth.

Each row is one run of that job, on four crowded cores, with a read every 50 ms. The link needs 16.8 s.

| | Slowest read, s | The next | Median | The whole file, s |
|---|---|---|---|---|
| Before | 5.8 | 4.7, 4.5, 1.7 | | 17.7 |
| An allowance of 100 ms and one round trip | 1.1 | 1.0, 1.0, 0.9 | 0.55 | 20.6 |
| That, and the cut after a stall freezes the app at once | 1.8 | 0.6, 0.6, 0.6 | 0.39 | 21.6 |
| **That, with two round trips and half for each cut (kept)** | **1.1** | 0.6, 0.6, 0.6 | 0.40 | 22.5 |

**The target of 0.5 s is narrowly missed,** and the file takes a quarter longer. No cut can be smaller than the kernel's 1 MiB and the job's own call of 1 MiB, which is about all the allowance here.
So the link idles between two cuts. With 400 MiB and links of 10 Gbit/s, where the cores are the limit, the slowest read took 0.7 s against 1.1, and the file 6.8 s against 5.9.

**Beside a database.** SQLite took 100 writes and 100 reads a second while the same app stored random files, on links of 100 Mbit/s and crowded cores.
Each cell is one run. No request was refused, and all passed the checker.

| Other requests' p99, s | Unpaced | Paced |
|---|---|---|
| Five files of 6 MiB, a second apart | 0.59 | 0.61 |
| One of 100 MiB, which took 8.6 s unpaced and 11.1 paced | 7.4 | 1.1 |
| The same, and the nearest voter is killed after 3 s | 7.9 | 1.3 |

The kernel's limit covers the whole mount, so a database's rewriting is slowed too while pacing lasts. With the lowest limit forced on Quaystall at 500 writes a second,
the p99 of a write's time in the app rose from 9 to 36 ms, and the median stayed at 1.2. That is one pair of runs.

**A wrong guess.** With one round trip and one cut in flight, the allowance settles at 100 ms of the link, however long the round trip is. The model in `pace_test.go`
then filled 40% of a link of 150 ms. So the allowance has two round trips, and each cut half of it.

**What is left out, on purpose.**

- **Rewriting.** A busy database writes fifty times what it sends, and would be slowed for nothing. A job that overwrites a large file with new bytes still meets only the old bounds.
- **The first cut.** The link's rate is not known, and the kernel says nothing until 16 MiB are dirty. A low limit for every idle mount would cure that, and slow every app's first burst.
- **Starts and stops,** whose time is limited, and **a state near its quota,** where [a flood must stay visible](quota-floods.md).
- Before Linux 6.2 the kernel's limit cannot go below 1% of the machine's.

**Not measured:** a quiet machine, and a database that grows by 4 MiB at a time.
