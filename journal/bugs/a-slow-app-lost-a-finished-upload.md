# A slow app lost an upload that its client had finished

**How it showed.** A client sent 400 kB to a public port, saw every byte acknowledged, and closed. The app began to read 110 s later, and got 130 kB and a reset, for each of three uploads.
If the client only half-closes and keeps its socket, the app gets it all, with a clean end. It also does if it reads after 15 s.

**Promise.** [The bounds of ports](../../docs/reference/connections.md#bounds) say that unread bytes wait "for as long as it takes", and that connections are reset only if the node runs short of memory.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.** With the primary at a, `sleep: never`, and a port with `expose: tcp`:

1. The app accepts each connection, reads one line, sleeps for 110 s, and then reads to the end. It sends nothing.
2. Connect at b, send a line and 400 kB, wait until `SIOCOUTQ` is zero, and close.

**Cause.** By reading: the client's kernel forgets the closed socket after a minute, and answers the gateway's next keep-alive probe with a reset. `direction.isSpent` in `internal/stream/join.go` then takes the client for interrupted,
though its clean end has arrived, and gives the rest ten seconds.

**Fix.** A client's failure counts for nothing while its server has yet to take an upload whose clean end has arrived. The kernel's error tells a reset after a FIN from any other.

**Cost.** Such a connection keeps its place until the app reads or writes.

**Tests.** `TestAFinishedUploadWaitsForItsServerThoughItsClientHasGone`, `TestASocketKnowsWhetherItsResetFollowedACleanEnd`.
