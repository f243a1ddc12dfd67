# Each recheck of `health` passed for a start

**How it showed.** A Quaystall with live readers and no `disposable` recorded `app-ready` at each write, which pushed out all its other events.

**Found by.** Not recorded.

**Cause.** A primary with live readers waits for `health` again after a 5xx or a job, by the call that it makes at a start. Each time the start was recorded and judged anew, and the container's files were listed as those of the start-up.
So data that a write had left outside `state` no longer held back a move or sleep, which erase it.

**Fix.** Only a run's first success does those things.

**Cost.** None.

**Tests.** `TestAnAppThatIsHealthyAgainHasNotStartedAgain`, `TestReadsAreRightIfHealthChangesAnUndeclaredIndex`.
