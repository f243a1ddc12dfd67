# Reads were refused beside an idle reader

**How it showed.** On a busy host, `session` reads waited for up to 13 s while half of the cores were idle. No attempt took long. They were refused, and their clients obeyed `Retry-After`.

**Found by.** A run of the main job on a shared machine, at eb61d048.

**Cause.** Once writes queued for 50 ms, gateways ignored a copy's queue and sent it all reads. What it refused could go nowhere else, and shrank one window for all of the service's reads.

**Fix.** [One balancer](../balancer.md).

**Tests.** `TestReadsAreRefusedOnlyOnceAllReadersAreFull`, `TestThePrimaryTakesACopysExcessUnlessItHasNoRoomForWrites`, `TestReadsThatOnlyAFullPrimaryCanAnswerKeepNoneFromAnIdleCopy`.
