# A restore whose node was drained blamed an app that served

**How it showed.** The command waited two minutes, and then said that the app could not be started.

**Found by.** An independent test of the fixes up to 00e82e37.

**Cause.** The command asked its own node's member who led, and that member had left the group.

**Fix.** Once it has left, the command asks the others.

**Tests.** `TestARestoreSucceedsThoughItsNodeIsDrained`.

**Cost.** None.
