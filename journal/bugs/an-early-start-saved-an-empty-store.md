# An early start made an app save an empty store over its records

**How it showed.** An app began a timer that saved every 3 s, and then loaded its records. After a move and a restart, none of 20 acknowledged records was left, in four runs of four.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** Every slow app was started beforehand at its successors. There its load was held, but its timer ran, and queued a save of the empty store. The promotion let both go on.
On a plain disk that race needs a read that takes 3 s.

**Fix.** An app is started early only if its spec has `early_start: true`, and [the manual](../../docs/reference/placement.md#slow-apps-start-early) says what that vouches for.
Freezing the app would not do, since overdue timers fire at the thaw. The stored spec keeps its key, `no_early_start`, which is now absent, true or false.
Releases that 60fc4d91 stored never have it false, so none of them starts early, and its nodes still read a new release's `early_start: false`.

**Cost.** Without the key, a move or a failover waits for all of the app's start again.

**Tests.** `TestOnlyASpecThatAsksIsStartedEarly`, `TestNoAppIsStartedEarlyUnlessItsSpecAsks`.
