# A host that was given up was still served

**How it showed.** By reading: a deploy that gave up a host succeeded though a node had not heard of it. That node went on sending the host's requests to the service, even once another had claimed the host.

**Cause.** Only a change of routes or levels made a deploy wait for all nodes.

**Fix.** So does the loss of a host (`Spec.MayUndercut`).

**Cost.** Such a deploy exits 4 while any node is down, though its release is serving.

**Tests.** `TestWhenASiteThatHasNotHeardMayUndercutARelease`.
