# The shortcut for refusals refused queued writes

**Found by** an independent test at 168e7f81. In an overload, 96 of 100 writes with `queue: always` got 503 on a plain connection that was kept alive.

**Cause.** The port's shortcut asked the throttle about every request, while the full path takes queued writes, `Location`s and cached reads before it.

**Fix.** The shortcut leaves those three to the full path.

**Cost.** In an overload, such a request is dearer to refuse, if it is refused all the same.

**Test.** `TestWhatNeedsNoThrottleIsNotRefusedBelowTheServer`.
