# A flusher that a debugger held stopped its services

**How it showed.** With the flusher of a primary's node stopped by `ptrace`, writes got 504 for all of the 104 s watched. There was no failover, and `status` blamed the app.

**Found by.** Reading, and then an independent test at 60fc4d91.

**Cause.** Calls to the flusher waited for ever. Only `SIGSTOP` was noticed.

**Fix.** A caller that has waited for a second looks whether the flusher still reads its control socket, and whether the link's own thread is being traced.
After ten bad looks in a row the node kills it and fails its mounts, as if it had died. A plain deadline would have failed sound calls, which can wait 45 s for an app's lease.

**Cost.** None for a call that takes under a second. The node's apps restart.

**Test.** `TestACallToAFlusherThatIsHeldFails`.
