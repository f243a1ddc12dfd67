# The answer of a worker that its supervisor killed looked whole

**How it showed.** Debian's uWSGI, with `--http-socket` and `--harakiri 2`, killed a worker that had sent `half`. That passed for a whole 200.

**Cause.** `SIGKILL` is no fault, and was not counted, because apps also use it to end their helpers.

**Fix.** Once an answer without a length has lasted 20 ms, the node finds the processes that hold the app's end of its connection. It is not whole if a signal has ended them all.
An exit with a status does not count, since a script may well answer in full and then exit with 1.

**What remains.** A worker is missed if it is killed before it has been found, unless it was known beforehand (`TestAWorkerThatWasNeverSeenAndIsKilledAtOnceCounts`). So it is if it was started for the request,
is past the 64th or has a listening socket of its own, is taken for a helper (below), or gives its container's first such answer. None is searched for beyond 256 such answers or 16,384 descriptors. Before Linux 6.15 it is also missed if its parent has already waited for it.

**Cost.** A descriptor in the node for each such answer, and at most a twentieth of a processor for each container's searches.

**Tests.** `TestOnlyTheKillingOfAConnectionsOwnHandlerCounts`, `TestAnAnswerWhoseWorkerIsKilledIsNotWhole`. uWSGI was run by hand, with the fix and without.

**Review.** An independent review found that a worker can be dead before the node has read the head, and its socket then has no holder (`TestAWorkerThatIsKilledAtOnceCounts`, `TestAnAnswerWhoseWorkerIsKilledAtOnceIsNotWhole`).
So once a server has given an answer without a length, the node watches the processes that hold its listening socket, and looks for new ones before each request. If an answer's own handlers were not found,
it is not whole if `SIGKILL` has ended any of those during its request. A helper without that socket is no worker (`TestAHelperThatIsKilledIsNoWorker`).
That costs such a server about 50 µs for each request, and 40 more for each worker. One worker's death can leave the others' quick answers of that moment in doubt, as a crash does.

**The attempt at the rest.** We had the kernel count every `SIGKILL` in the container, as it counts faults, which needs no worker to be known. It then counted a helper that was killed, and even the plain exit of any process
with threads, which the kernel ends by that signal. So an app that runs such a program for a request would never get its answer through. The count does not say who held the connection.

**A second review** ran Debian's uWSGI, gunicorn, `php -S` with workers, Apache's prefork and Python's threading and forking servers under load. Recycling and reaping workers spoiled no answer, and no descriptor leaked. It found two faults.

- PHP and uWSGI leave their listening socket open in the programs that they run, and any helper holds it between its fork and its exec. Those passed for workers: a PHP page that kills a background job lost its answer every time,
  and one that kills a slow program cost others 183 of 2,727. A process that has run a program now counts only if it has the socket marked close-on-exec, which no inherited one is, and each is examined
  again until it is a second old (`TestAHelperThatInheritedTheListenerIsNoWorker`). Neither page then lost an answer. A helper that is only forked, such as a subshell, still counts.
  A server's first process does not if it leaves its socket unmarked, as PHP's does, but its death commonly ends the container or the listener.
- An app whose new processes had thousands of descriptors kept one of the node's processors busy with examining them. That now has a twentieth of one, after a burst of 200 ms (`TestLooksForWorkersTakeAShareOfAProcessor`).
  New workers are then found later.
