# An interpreter closed its sockets as it failed, and that looked meant

**How it showed.** A Python app died of an exception, or called `sys.exit` at a move. 4 of 4 half downloads and 4 of 4 half uploads ended cleanly.

**Found by.** An independent test of the first fix, before its release.

**Cause.** Any `close` was believed at once, and Python closes its sockets as it shuts down.

**Fix.** Every clean end waits 100 ms, and is a reset if the app has gone by then. An app that takes longer to exit still passes.
So does a helper or a command that fails in this way while the app lives on (now [a stated limit](../stated-limits.md): `TestACommandThatClosesOnItsWayToAFailureEndsItsCallCleanly`).

**Tried.** We made an end a reset if any process of the container had begun to exit since the connection opened. That test passed, but ends that were meant became resets too:
`TestOnlyAnAppThatMeansToEndsAConnectionCleanly` and `TestOnlyACallerThatMeansToEndsACallCleanly` failed. It was not kept. To follow the closer's own exit status was not built.

**Cost.** That wait. An app that finishes an older call and exits at once resets it, after its bytes.

**Test.** `TestACallThatIsClosedOnTheWayOutOfAStopIsNotWhole`.
