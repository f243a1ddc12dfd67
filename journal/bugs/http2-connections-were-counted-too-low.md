# HTTP/2 connections were counted at half their size

**How it showed.** A connection that had read one full frame took about 59 KiB at the server, and counted as 32.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** All connections had one weight, whatever their protocol.

**Fix.** One that has chosen HTTP/2 in its TLS handshake counts as 64 KiB.

**Cost.** A node keeps half as many waiting HTTP/2 connections before it closes some.

**Tests.** `TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs`.
