# A late greeting took a live peer down

**How it showed.** On a very busy machine, meshes that started together took one another down once, though heartbeats were being answered.

**Found by.** A test of `peer` that failed now and then. A reviewer of 5eba9b2 traced it.

**Cause.** A session's connection for messages gave up after 5 s without a greeting, and that ends the session.

**Fix.** It waits as long as any handshake with a busy peer, a minute. Heartbeats still end the session if the peer is gone.
The test of a stalled heartbeat failed under load for another reason: it had to notice two real losses within 5 s of real time. It now runs on a fake clock.

**Cost.** A peer that answers heartbeats but accepts no further connection looks up for a minute, and not for 5 s.

**Tests.** `TestALateGreetingEndsNoSession`, `TestAStalledHeartbeatIsMadeUpForByThePeersOwn`.
