# A stalled load generator failed the rolling restarts

**Found by** a full run of the tests at 450990a5.

**How it showed.** Both tests of rolling restarts failed at the same instant. Nothing was sent for about 1.3 s, and then some 500 attempts in each were cancelled or refused a connection. `TestHandoversInARowFailNoRequest` had once failed alike.

**Cause.** The generator is also the clients' load balancer, and all tests of a package share one process. While that stood still, a stopping gateway's second of notice passed unseen, and probes timed out though they had been answered. The requests that had come due then went to a closed port, or were cancelled with their gateway. Why the process stood still is not known.

**Fix.** The generator notices a gap of half a second in its own running. It discards a probe that spans one, and routes to a gateway only once it has probed it again. That wait counts as the request's. Nothing changes while the generator runs.

Stopping the test's process for 1.3 s as each of six nodes began to stop failed 2,035 attempts before, and one after. That one had probably been routed just before a stop, which no generator can prevent. Discarding the probes alone had been tried first, and left 11 and 19.

**Test.** `TestAGeneratorThatHasStoodStillProbesAgainBeforeItRoutes`.
