# HTTP/2 connections were counted at half their size

**How it showed.** A connection that had read one full frame took about 59 KiB at the server, and counted as 32.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** All connections had one weight, whatever their protocol.

**Fix.** One that has chosen HTTP/2 in its TLS handshake counts as 64 KiB.

**Cost.** A node keeps half as many waiting HTTP/2 connections before it closes some.

**Tests.** `TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs`.

**A second fix.** The first had doubled the test's limit along with the count. The limit is 40 KiB again. Of about 60 KiB, 16 were the framer's buffer, 13 TLS's, and about 20 two stacks. Neither buffer ever shrinks.
A connection now gives TLS's back between frames, and skips large frames that HTTP/2 ignores (`node/port/lean.go`). At a port like the gateway's it then took 26 or 27 KiB in eight runs, against 52 to 55, and 35 to 37 under the race detector. The admin port makes its handshakes on the connection's own stack, and took 28 to 34. It counts double while it waits for a large record, and for good once a frame has grown the other buffer
(`TestAnHTTP2ConnectionCountsDoubleOnceItsBuffersHaveGrown`). So a connection that uploads still takes about 60 KiB, and is counted so.

We first cut every frame into pieces of 4 KiB, which kept all connections at about 33 KiB. An upload then ran at 51, 66 and 141 MiB/s, against 126 to 158, on a very busy machine. That was dropped.

**Its cost.** It relies on two things that Go does not promise: two fields of `tls.Conn`, and net/http's hook for HTTP/2 without TLS. If either goes, connections count double as before, and the test fails. The server now sends its settings only after the client's preface.

**It had never run at a gateway.** A profile of HTTP/2 showed no frame of `lean.go`. The node gave its HTTPS server a base context after the port had put its hook there, which no test of the port did. Both now stay (`TestAServerThatIsAddedAfterItWasLimitedKeepsItsConnectionsLean`).
