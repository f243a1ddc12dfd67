# A killed app ended its connections cleanly

**Found by** isolating a primary's node while 420 silent connections were open to ports with `hold: sync`. Ten ended cleanly, and the rest were reset.
A client that reads until the end would have taken part of a download for the whole.

A deposed primary both hangs up on its app and kills it. If the kill came first, the kernel closed the app's sockets as the app itself would.
With `hold: output` that end then waits for a commit that never comes, but with `hold: sync` it passed. An app that crashed, or that Driftwell
killed after a write's timeout, could do the same under either hold.

The primary now asks at each end whether the app has begun to exit or is being stopped, and if so resets the connection.
In three more runs, none of 1,260 ended cleanly. `TestOnlyAnAppThatMeansToEndsAConnectionCleanly` covers it.
A worker that dies while its app lives on still looks like a clean end, as it does anywhere.
