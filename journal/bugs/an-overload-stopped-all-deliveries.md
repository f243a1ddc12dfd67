# An overload stopped all deliveries of queued writes

**How it showed.** In two rounds of `make soak-queue`, a backlog of about 2,900 copies did not shrink for 30 s. Both had the `renames` app on saturated cores.
Its primary took 20 to 50 writes a second, and the gateways refused about a thousand.

**Found by.** That soak, with seeds 3177069254 and 3177069264.

**Cause.** A gateway refused every delivery for half a second after it had refused a live write, however old the queued write was. So the holder's own rule, that
[writes stop yielding before they expire](queued-writes-yielded-until-they-expired.md), never applied where it mattered most. Accepted writes would have waited for the whole overload,
and been listed as expired if it lasted for half of `idempotency.keys`. Version 0.4.0 has the same check.

**Fix.** The gateway makes the delivery, and reports it as having waited for a second. The holder then delivers one write at a time, and more once they have used an eighth of their lifetime.

**Cost.** In an overload, each holder keeps one write at the primary beside the live ones. A refusal by the primary still pauses it.

**Test.** `TestDeliveriesYieldButGoOnWhileLiveWritesAreRefused`, and `TestWritesDoNotExpireForYieldingToLiveRequests` at that wait.
