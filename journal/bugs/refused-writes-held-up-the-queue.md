# One client's refused writes held up everybody's queue

**How it showed.** 150 queued writes were too large for the quota. Another client's small one had not run a minute later.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** Each refusal paused all deliveries for up to a second.

**Fix.** Writes that are refused as `full` pause in a line of their own. With the rest of their clients' writes, they get at most every other turn.

**Tests.** `TestWritesThatThePrimaryHasNoRoomForHoldUpNoOthers`.

**Cost.** If the service has no room at all, each write is tried once before any waits.
