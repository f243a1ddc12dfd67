# An instance that was restored to the middle of a deploy never took that release

**Found by** an independent test of the operator's commands at 60fc4d91.

**Seen:** the restore exited 0, and the instance went on with the release before. So did every instance that was restored after it.

**Cause:** the restore marked the pending release as failed, and the sweep's request then counted as a repeat of that. The failure of one restored instance also halted a sweep that had long been done.

**Fix:** `History.Abandon` frees the request's ID. A sweep that has reached every instance does not halt, and each new incarnation of a key gets its own try.

**Cost:** none. Only the directory's leader remembers that a sweep was done, so one that takes over during a restore may still halt it. Deploying the release again ends that.

**Test:** `TestAnInstanceThatIsRestoredToTheMiddleOfAReleaseTriesItAgain` and `TestAFailureHaltsNoSweepThatWasOnceDone`.
