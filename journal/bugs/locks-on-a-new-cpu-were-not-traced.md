# Locks on a CPU that came online later were not traced

**How it showed.** It never did. A live reader could have missed a writer's lock, and shown half of a change.

**Found by.** Reading.

**Cause.** A watch opened one ring for each CPU that was online at the mount. Also, a BPF program that anybody attaches to the same tracepoint can drop events before any ring gets them.

**Fix.** Each reading of the rings first compares the list of online CPUs with the watch's, and asks whether the tracepoint has a program. If either shows a gap, every range counts as locked, and new CPUs get rings.
A CPU that leaves and returns between two readings does not show in that list, so the node also listens to the kernel's announcements of such changes.
A suspension takes CPUs offline unannounced, and shows as a gain of the boot clock on the monotonic one.

**Left.** A program that comes and goes is still missed. We tried comparing each event's count with the records in its ring. The test still failed, since Linux does not count an event that a program has dropped.
To try: record locks with a BPF program of our own on the raw tracepoint, which no other can filter.

**Cost.** Six more system calls at each reading, for services with live readers.

**Tests.** `TestAWatchVouchesForNothingAcrossAChangeOfCPUs`, `TestAWatchVouchesForNothingIfACPULeftAndCameBack`, `TestAWatchVouchesForNothingAcrossASuspension`. They take no real CPU offline, and suspend nothing.
`TestAWatchVouchesForNothingWhileAProgramFiltersItsEvents` attaches a real program, to a twin of the tracepoint so that it disturbs no node. So does `TestAWatchNoticesAProgramThatCameAndWent`, which is expected to fail.
