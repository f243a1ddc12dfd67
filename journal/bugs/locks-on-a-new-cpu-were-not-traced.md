# Locks on a CPU that came online later were not traced

**How it showed.** It never did. A live reader could have missed a writer's lock, and shown half of a change.

**Found by.** Reading.

**Cause.** A watch opened one ring for each CPU that was online at the mount. Also, a BPF program that anybody attaches to the same tracepoint can drop events before any ring gets them.

**Fix.** Each reading of the rings first compares the list of online CPUs with the watch's, and asks whether the tracepoint has a program. If either shows a gap, every range counts as locked, and new CPUs get rings.
A CPU or a program that comes and goes between two readings is still missed.

**Cost.** Three more system calls at each reading, for services with live readers.

**Test.** `TestAWatchVouchesForNothingAcrossAChangeOfCPUs`. It takes no real CPU offline. No test attaches a program, which would disturb all others on the machine.
