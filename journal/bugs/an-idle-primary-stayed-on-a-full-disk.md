# An idle primary stayed on a full disk

**How it showed.** Something else filled a primary's disk while it had no writes. It handed over only once it had refused one.

**Found by.** An independent test of the core, as a lead. It was reproduced in virtual time.

**Cause.** A reconciler at rest looked at its own disk only when a refused write, or a change of the group, woke it.

**Fix.** It also looks each time that it asks the members, which is every 5 s, if the service is awake. Sleeping services stay until they are written to, since a node may have thousands.

**Cost.** An idle service may be handed over, or copied, though room would have come back before its next write.

**Test.** `TestAnIdlePrimaryLeavesAFullDiskBeforeItsNextWrite`.
