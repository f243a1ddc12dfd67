# Exits were not counted on Linux 6.1 and 6.12

**How it showed.** The count of a container's exits stayed at zero on those kernels, and said that it was counting. That switched off [the safeguard for a lock that dies with a child](a-lock-that-died-with-a-child-passed-for-released.md). With the count held at zero, a live reader of an app with no `health` showed half of a move in about 100 of 199 answers, in 3 of 3 runs.

**Found by.** The first run of the tests on Debian's own kernels.

**Cause.** The count was a perf counter on `sched_process_exit` that processes inherit. In both kernels' `do_exit`, `perf_event_exit_task` comes before that tracepoint, so a process has lost its counters by then.

The safeguard's own test did not notice a count of zero. Its app has a `health`, which is asked after every write anyway.

**Fix.** A small BPF program at the same tracepoint counts by control group, on every kernel. A node first has a child die, and reports that it is not counting unless the count moves. It tries the count of faults and the tracing of locks in the same way.

**What else was considered.** Counters on `exit_group` and on fatal signals would need no BPF, but they miss events while another program's table is in use, and they miss 32-bit calls.

**Cost.** A machine without BPF, or with only cgroup v1, no longer counts. There each change under such a lock waits for `health`, which is safe.

**Tests.** `TestAReaderShowsNoHalfOfAWorkerThatOnlyItsExitGivesAway`, and `TestEveryExitIsCountedThoughItLeavesNoTrace` under `make stock-kernels`.
