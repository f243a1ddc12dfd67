# A failed `restart --fresh` passed for undone

**Seen:** an app called the outside as it started, and then failed. The command said that the old release went on serving. But its layer had been set aside, so it served without its files.

**Cause:** the call [had the trial start cut](../outbound-calls.md#starts), and that cut held the renaming of the layer. Only a new state directory counted as a change that the old release cannot run on.

**Fix:** a fresh layer counts too, also for calls to `uses`. Such a restart takes over with its first cut, and a failure says that the old layer stays set aside.

**Cost:** its first call waits a second. The old layer does not come back by itself.

**Test:** `TestAFreshRestartThatCallsOutAndFailsDoesNotPassForUndone`.
