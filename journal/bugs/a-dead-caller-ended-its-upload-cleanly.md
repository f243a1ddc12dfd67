# A caller that crashed or was moved ended its upload cleanly

**How it showed.** With a sidecar in the caller, the callee saved 24 of 24 half uploads as whole ones, at a crash and at a move.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** Nothing judged the end of a connection that the app had made, and the kernel closes a dead process's sockets as the process would.

**Fix.** `container.End` judges every end that comes from a container, for ports, `uses` and `outbound`. See [the design](../joining-connections.md).

**Cost.** A clean end leaves 100 ms later. If the app exits meanwhile, the call is reset after its bytes, unless it was made after the stop signal.

**Test.** `TestOnlyACallerThatMeansToEndsACallCleanly`.
