# Locks on a CPU that came online later were not traced

**How it showed.** It never did. A live reader could have missed a writer's lock, and shown half of a change.

**Found by.** Reading.

**Cause.** A watch opened one ring for each CPU that was online at the mount. Also, a BPF program that anybody attaches to the same tracepoint can drop events before any ring gets them.

**The first fix** asked at each reading whether the CPUs had changed, the machine had slept, or the tracepoint had a program. That took six system calls, and missed a program that came and went.
Comparing each event's count with the records in its ring failed too, since Linux does not count an event that a program has dropped.

**Fix.** A program of our own records locks on the raw tracepoint, which no other can filter and which runs on every CPU. The rings and all of those questions are gone.

- A node has one ring. One for each mount would need a map of maps, and each update of that waits for the kernel's grace period, in a new primary's start.
  Each mount may have 4,096 locks waiting, so that one app's flood does not cost its neighbours their records. Past that, every range counts as locked.
- The kernel's helper gives a process's number only in its innermost namespace, so the program looks up the one in the node's.
- The verifier of Linux 6.1 refused the first program, which ended that search by a test for zero. Only the guests of `test/kernels` showed it.
- The kernel counts the runs of a program that it skips, and a skip counts as a loss. There was none in 3.8 million locks by 64 threads on two CPUs, on Linux 7.3.

**Cost.** It needs BPF and BTF. Without them every range counts as locked, as it did without perf events. A node reads the kernel's BTF once more, beside the rest of its start, and only a primary with live readers waits for that. It keeps 3 MiB of the kernel's memory.
Each mount had 68 KiB for each CPU. These are CPU times, on a machine with a load of over 200 and other nodes' events on the same tracepoint, less each program's start:

| | Rings | Program |
|---|---|---|
| A write lock and its release, three runs of 200,000 | 6.1 to 8.1 µs | 5.4 to 6.0 µs |
| A reading that finds nothing, one run of 100,000 | 9 µs | under 2 µs |
| The start | 0.13 s | 0.62 s |

**Tests.** `TestAWatchNoticesAProgramThatCameAndWent` attaches a real program, to a twin of the tracepoint so that it disturbs no older node. The others are beside it in `watch_test.go`. None takes a CPU offline.
