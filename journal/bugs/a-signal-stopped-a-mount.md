# A signal stopped a mount

**How it showed.** With 32 threads that renamed, linked, punched and stored under memory pressure, a cut never ended. The node spun, and the app's calls hung.

**Found by.** A reviewer of the fix for [punched ranges](a-punched-range-kept-its-bytes-at-the-copies.md), in a storm of calls.

**Cause.** A signal or a freeze has the kernel ask us to interrupt a request. go-fuse answers "again" if it does not know that request, and it does not know one that awaits its turn, such as a lookup that waits for the flusher.
The kernel repeats interruptions at once and before all else. With a few of those, the flusher's own request was never taken.

**Fix.** `fusedev` remembers the requests that wait, and does not answer an interruption of one. Waits for locks are interrupted as before.

**Cost.** None.

**Tests.** `TestSignalsToLookupsThatWaitDoNotStopTheMount`. The storm hung in its first run, and passed three of three with the fix. It is not among the tests.

**Review.** An independent review looked for a process that can no longer be killed. Only a wait for a lock ever ended at an interruption, and it still does. Any other request was already waited for, even after `SIGKILL`.
Processes that were killed while their lookups waited ended once the lookups did.
