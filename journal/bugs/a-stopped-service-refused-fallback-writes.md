# A stopped service refused writes that it should have queued

**How it showed.** A route with `queue: fallback` answered 503 `stopped`, though the manual said that queued routes go on accepting writes.

**Found by.** An independent trial on a cluster of processes.

**Cause.** A stopped service has a primary, so the gateway counted it as reached.

**Fix.** The gateway queues after that refusal too.

**Test.** `TestOutcomesOfQueuedWrites`.
