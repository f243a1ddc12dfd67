# The answer of a worker that its supervisor killed looked whole

**How it showed.** Debian's uWSGI, with `--http-socket` and `--harakiri 2`, killed a worker that had sent `half`. That passed for a whole 200.

**Found by.** Not recorded.

**Cause.** `SIGKILL` is no fault, and was not counted, because apps also use it to end their helpers.

**Fix.** Once an answer without a length has lasted 20 ms, the node finds the processes that hold the app's end of its connection. It is not whole if a signal has ended them all.
An exit with a status does not count, since a script may well answer in full and then exit with 1.

**What remains,** where the kernel takes no notes (see the end). A worker is missed if it is killed before it has been found, unless it was known beforehand. So it is if it was started for the request,
is past the 64th or has a listening socket of its own, is taken for a helper (below), or gives its container's first such answer. None is searched for beyond 256 such answers or 16,384 descriptors. Before Linux 6.15 it is also missed if its parent has already waited for it.

**Cost.** A descriptor in the node for each such answer, and at most a twentieth of a processor for each container's searches.

**Tests.** `TestOnlyTheKillingOfAConnectionsOwnHandlerCounts`, `TestAnAnswerWhoseWorkerIsKilledIsNotWhole`. uWSGI was run by hand, with the fix and without.

**Review.** An independent review found that a worker can be dead before the node has read the head, and its socket then has no holder (`TestAWorkerThatIsKilledAtOnceCounts`, `TestAnAnswerWhoseWorkerIsKilledAtOnceIsNotWhole`).
So once a server has given an answer without a length, the node watches the processes that hold its listening socket, and looks for new ones before each request. If an answer's own handlers were not found,
it is not whole if `SIGKILL` has ended any of those during its request. A helper without that socket is no worker (`TestAHelperThatIsKilledIsNoWorker`).
That costs such a server about 50 µs for each request, and 40 more for each worker. One worker's death can leave the others' quick answers of that moment in doubt, as a crash does.

**The first attempt at the rest.** We had the kernel count every `SIGKILL` in the container, as it counts faults, which needs no worker to be known. It then counted a helper that was killed, and even the plain exit of any process
with threads, which the kernel ends by that signal. So an app that runs such a program for a request would never get its answer through. The count does not say who held the connection.

**A second review** ran Debian's uWSGI, gunicorn, `php -S` with workers, Apache's prefork and Python's threading and forking servers under load. Recycling and reaping workers spoiled no answer, and no descriptor leaked. It found two faults.

- PHP and uWSGI leave their listening socket open in the programs that they run, and any helper holds it between its fork and its exec. Those passed for workers: a PHP page that kills a background job lost its answer every time,
  and one that kills a slow program cost others 183 of 2,727. A process that has run a program now counts only if it has the socket marked close-on-exec, which no inherited one is, and each is examined
  again until it is a second old (`TestAHelperThatInheritedTheListenerIsNoWorker`). Neither page then lost an answer. A helper that is only forked, such as a subshell, still counts.
  A server's first process does not if it leaves its socket unmarked, as PHP's does, but its death commonly ends the container or the listener.
- An app whose new processes had thousands of descriptors kept one of the node's processors busy with examining them. That now has a twentieth of one, after a burst of 200 ms (`TestLooksForWorkersTakeAShareOfAProcessor`).
  New workers are then found later.

**The kernel's notes.** Only the kernel knows who held a connection once that process is dead. Three small BPF programs now note each process that is sent `SIGKILL`, and each connection that such a process then closes,
by its control group and ports. That is done before the end can be read, and needs no worker to be known (`TestAWorkerThatWasNeverSeenAndIsKilledAtOnceCounts`). It replaces the guess at who is a worker, so a helper that is only forked,
as Python's `multiprocessing` makes them, no longer costs an answer when it is killed (`TestAHelperThatIsOnlyForkedSpoilsNoAnswer`, `TestAKillingCountsOnlyInItsOwnContainer`, `TestAWorkerWithThreadsThatExitsIsNotKilled`).
The programs run at each fork, signal and change of a TCP socket's state on the whole machine, which has not been timed. They read only their tracepoints' records.
A node falls back on the guess, and says so in its log, before Linux 5.15, without BPF, with only cgroup v1, or if a tracepoint has 64 programs already.
Another signal than `SIGKILL` still counts only for a worker that was found.

**Review.** An independent review ran the notes against Debian's uWSGI. A helper that is forked during a request inherits its connection, and if the page kills it and does not wait, it is the last to close that.
A page that did so with `multiprocessing` had 49 of 50 whole answers taken for cut short, and one that used a shell 15. So once any app on a node has given an answer without a length, a fourth program notes which process last read each connection,
and a killing counts only if that one was killed too (`TestAHelperThatInheritedTheConnectionSpoilsNoAnswer`). Neither page then lost an answer, and a worker's killing still counted.
That costs an update of a table at each read of a TCP socket on the machine, which has not been timed. A child that answers a request which its parent read counts only once it has been found, as before the notes.

No programs were left by nodes that had been killed. The tests that need the notes failed on a machine without room for them, and are now skipped there.
Now [a stated limit](../stated-limits.md): `TestWithoutBPFAWorkerThatIsKilledAtOnceLeavesACleanEnd`. Both attempts that need no BPF are above, and failed: to count every `SIGKILL` spoils whole answers, and to know the workers beforehand misses a new one.

**A third attempt** had perf's rings carry the notes. Each container got a ring of 16 KiB for each processor, with three inherited events: a read of a TCP socket, a fatal signal, and `exit_group`.
An answer was doubted if its last reader had been killed. That caught the test's killing, but was worse than the bug, and was not kept. On 32 processors:

- Each thread of the app took 115 KiB of the kernel's memory, for its 96 events. A fork and exit took 1.1 ms in place of 0.2, and a thread 0.9 ms in place of 0.05. Every app would pay, since any answer may be the first without a length.
- A hundred further reads on the same processor overwrote the reader's record, and the killing was missed again. To doubt then would refuse the pages that kill helpers, whenever they are busy. So the node would have to drain every read of every app.
- Each container took 96 descriptors, 32 mappings and 3 ms.

Events for a control group, or for the whole machine, were not built. They would spare the threads, but overflow as soon.
Nor does a node without BPF refuse such answers, or refuse to start: the first would break `php -S` and uWSGI there, and the second the upgrade of a cluster on such machines.

**Second review.** The kernel remembered the last 4,096 killings and connections, for all tenants together, so one tenant could push out another's note. That took some 4,096 killings, or connections closed by killed processes,
between a worker's killing and the node's reading of the end. To doubt all answers during a flood would let one tenant fail everybody's.
So a killing is now marked in an array with a place for every process ID, and a container that has given an answer without a length gets a table of connections of its own
(`TestAWorkerThatIsKilledAtOnceCountsAmidAFloodOfKillings`, which empties the shared table in place of a flood, and `TestAContainersTableOfHangUpsEndsWithIt`).
That costs 4 MiB of the kernel's memory for a node, and 350 KiB and about a millisecond, once, for each such container. A node has room for 4,096 of them, counting sidecars.

**Review.** An independent review read the containers' own tables for leaks, for a start that depends on them, and for marks or notes that outlive a process's ID or a port, and found none. It ran no real flood.

**Since then,** [other signals, a child that answers for its parent, and a container's first answer](a-terminated-workers-answer-looked-whole.md) count too. `CHANGELOG.md` has the programs' present cost.

**Later.** The case without BPF passed for an assumption of the fault model for a time. [It has no proof](../assumptions.md), and is an expected failure again.
