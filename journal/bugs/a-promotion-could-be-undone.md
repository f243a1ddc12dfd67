# A release's promotion could be undone

**How it showed.** By reading, and then in a test that holds the race open. One deploy noted that all nodes had heard of its release just as the next release's trial start became healthy. The new release's migration committed with the old release as the current one, which a failover would have run on it (I12).

**Found by.** Not recorded.

**Cause.** Both read the release history, changed it and wrote it back, with no lock in common.

**Fix.** An amendment waits until the trial start has succeeded. It could not commit sooner anyway.

**Cost.** None.

**Tests.** `TestAnAmendmentDoesNotUndoWhatATrialStartHasProven`.

**Review.** An independent review ran some 400 storms in one process, of overlapping deploys, failing releases, rollbacks, amendments and moves, amid faults. No acknowledged write was lost, and every command of a node that stayed up had ended 90 s after the fault. A move goes on waiting only if its own node's process is gone, which in `test/inprocess` does not end its goroutines, and then gives up after its usual patience.
