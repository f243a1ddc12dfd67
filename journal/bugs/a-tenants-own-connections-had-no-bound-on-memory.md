# A tenant's own HTTP connections had no bound on memory

**Found by** sending malformed input through `driftwell proxy NAME http`. With one unfinished HTTP/2 frame on each of 500 connections,
the node grew from 14 MB to 863 MB. A tenant may open thousands, and its apps could do the same at `NAME.internal`.

Those connections have an HTTP server of their own, with no socket. The bounds on frames, heads, trailers and waiting streams belonged to the TCP listener, so it had none of them.

They now belong to a limiter that both kinds of listener use. A tenant counts as one client there, so it sheds only its own connections.
`TestAnInnerClientCannotTakeTheMemoryOrAnothersPlace` covers it.
