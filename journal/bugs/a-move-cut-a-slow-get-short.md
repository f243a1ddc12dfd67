# A move cut a slow `GET` on a write route short

**How it showed.** A `GET` that changed files and took 8 s was killed half way by a planned move, and its client got `in-doubt`. Without `reads`, every `GET` is on a write route.

**Found by.** A reviewer of the fix for [streamed writes](a-move-killed-a-write-that-had-been-told-200.md). The documents of 5eba9b2 had admitted it.

**Cause.** After a second it was taken for a long poll, for which no drain waited.

**Fix.** A drain waits for every write that is set aside, as it does for one that streams: first with the gate open, and until `limits.request_timeout` at most. A poller asks again as soon
as it has its answer, so `GET`s of the awaited paths are turned away meanwhile, and their gateways try them again.

**Cost.** A service whose long polls are not listed under `reads` takes up to twice `request_timeout` longer to move, deploy or stop. Its pollers get no news meanwhile. If polls begin at new paths, all writes are held or refused for up to one `request_timeout`.

**Tests.** `TestAMoveWaitsForASlowGetOnAWriteRoute`, `TestADrainWaitsForASlowGetOnAWriteRoute`, `TestALongPollOnAWriteRouteIsAwaitedUntilItsDeadlineAndNotRenewed`.
