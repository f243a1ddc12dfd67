# A host that was given up was still served

**How it showed.** By reading: a deploy that gave up a host succeeded though a node had not heard of it. That node went on sending the host's requests to the service, even once another had claimed the host.

**Cause.** Only a change of routes or levels made a deploy wait for all nodes.

**Fix.** So does the loss of a host (`Spec.MayUndercut`). The next holder may be another tenant, who never sees that failure. So the catalog marks the host until all nodes have heard, and a deploy that takes a marked one needs them all too (`catalog/vacated.go`).
A deletion leaves no mark, since its members have stopped. Nor does a leader of 5eba9b2, and a rebuilt catalog loses the marks.

**Cost.** Such a deploy exits 4 while any node is down, though its release is serving. A deploy with `hosts` makes one more call to the catalog.

**Tests.** `TestWhenASiteThatHasNotHeardMayUndercutARelease`, `TestTakingAHostThatWasGivenUpSucceedsOnlyOnceAllNodesHaveHeard`.
