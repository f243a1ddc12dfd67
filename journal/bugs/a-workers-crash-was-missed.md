# A worker's crash was missed, or counted against the wrong answer

**How it showed.** In a review. An answer without a length looked whole if the process that crashed had been started for that request, or was past its container's 64th. Other crashes spoilt a good answer that came later.

**Found by.** A reviewer.

**Cause.** Processes were watched one by one, from the head of an answer. A list of them that was old, or could not be read, let one be counted again. And a request took over the count of the last look, however long ago that was.

**Fix.** The kernel counts: each container's first process gets a counter on the tracepoint `signal_deliver`, which all its descendants inherit, for faults that have no handler. The count is read anew before each request to a server that has
given such an answer, and otherwise once a second. The old watch stands in where the kernel has no tracepoints, which the node's log then says, and lists the processes under its lock.
Task statistics and the process connector would not do, since the kernel keeps both from a node that has a pid namespace of its own.

**Cost.** A descriptor for each container, and a kernel object for each of its threads. A container's start takes 0.3 ms longer. A shell's fork, exit and wait took about 0.4 ms in place of 0.3, in three runs each on a busy machine. A switch of threads was not timed.

**Tests.** `TestTheCrashOfAProcessThatWasNeverSeenIsCounted`, `TestAProcessThatIsSlowToDieIsOneCrash`, `TestACrashBeforeARequestDoesNotSpoilItsAnswer`.

**Review.** An independent review ran the containers' tests of crashes, handlers and sidecars with the tracepoint made unavailable. Only the test of the counter failed. It read the filter for runtimes that handle `SIGSEGV`, which are not counted.
A second ran the counter's test on a machine where tracefs is mounted nowhere, and it passed. `doctor` now checks for the counter, and says what is lost without it.
