# A stopping node refused a browser's request on three connections in a row

**How it showed.** A page in Chromium sent 45 requests a second over HTTP/2 to a node in its `--drain`. One in a hundred failed with a network error, though the node was still serving.

**Found by.** A tester of [the fix that asks clients to leave](a-stopping-node-kept-its-clients.md), on real processes.

**Cause.** Every answer brought a GOAWAY, which refuses the requests that cross it. The browser sent those again on a new connection, which DNS still led to the same node, and which
the first answer ended too. Chromium gives up at the third refusal.

**Fix.** An HTTP/2 connection is dismissed only once it is three seconds old.

**Cost.** A client can stay three seconds longer. If the node stops first, it gets its GOAWAY then.

**Tests.** `TestAStoppingNodeLeavesANewHTTP2ConnectionAlone`, `TestAServerKeepsItsOwnConnContext`.
