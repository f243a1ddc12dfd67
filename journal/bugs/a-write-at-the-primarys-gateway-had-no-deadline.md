# A write at the primary's own gateway had no deadline

**How it showed.** With a slow commit, a write got 504 in 20 s at any other gateway, and waited for a minute at the primary's.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A member goes on with a write that has reached the app, whatever becomes of its caller. A call to another node ends all the same, and a local one did not.

**Fix.** The gateway runs a local attempt, read or write, on a goroutine of its own, and stops waiting half a second after its time is up.

**Cost.** A goroutine and a timer for each local attempt, which were not timed.

**Tests.** `TestAWriteAtThePrimarysOwnGatewayKeepsItsDeadline`.

**Review.** An independent review read the attempt for leaks, and for a 503 after a write that goes on. It found neither.
