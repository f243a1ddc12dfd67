# A node that was away during a deploy said that the service did not exist

**How it showed.** A node passed its health check and answered 404 `unknown-service`, which no client retries, for a live service. That lasted for 0.2 s after a partition had healed, and for as long as the node could not reach the catalog.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A node trusted its mirror to be whole as soon as any peer answered, though the mirror might be a cache from before the deploy.

**Fix.** It denies a host only while `Mirror.Current`: it has read all that etcd had when it connected, and etcd has answered its last probe. Otherwise the client gets 503, and a resolver SERVFAIL.

**Cost.** Hosts that really are unknown get 503 too while the catalog is down.

That left the seconds [before a node notices a silent cut](a-node-that-had-just-been-cut-off-denied-a-service.md).

**Test.** `TestANodeThatWasAwayDeniesNothingUntilItHasCaughtUp`.
