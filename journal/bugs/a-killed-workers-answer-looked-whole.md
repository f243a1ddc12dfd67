# The answer of a worker that its supervisor killed looked whole

**How it showed.** Debian's uWSGI, with `--http-socket` and `--harakiri 2`, killed a worker that had sent `half`. That passed for a whole 200.

**Cause.** `SIGKILL` is no fault, and was not counted, because apps also use it to end their helpers.

**Fix.** Once an answer without a length has lasted 20 ms, the node finds the processes that hold the app's end of its connection. It is not whole if a signal has ended them all.
An exit with a status does not count, since a script may well answer in full and then exit with 1.

**What remains.** A worker is missed if it is killed before it has been found, if its container has over 256 such answers or 16,384 descriptors, and before Linux 6.15 if its parent has already waited for it.

**Cost.** A descriptor in the node for each such answer, and at most a twentieth of a processor for each container's searches.

**Tests.** `TestOnlyTheKillingOfAConnectionsOwnHandlerCounts`, `TestAnAnswerWhoseWorkerIsKilledIsNotWhole`. uWSGI was run by hand, with the fix and without.

**Review.** An independent review added `TestAWorkerThatIsKilledAtOnceCounts`, as an expected failure. To search sooner only narrows the gap, since the worker can be dead before the node has read the head, and its socket then has no holder.
To count every `SIGKILL` would fail the whole answers of an app that kills its helpers. What is left to try is to find the holder before each request is sent, at the price of a search for every request. It has not been tried.
