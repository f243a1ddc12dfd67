# A gRPC server's limit on streams fails calls when nothing is wrong

**How it showed.** A grpc-go server has `MaxConcurrentStreams(10)`, and a `MaxConnectionAge` of a second so that tunnels are often new.
32 clients at one address each make one call at a time on a connection of their own, through a gateway 60 ms from the primary.
52 of 3,414 calls ended with `UNAVAILABLE` and `outcome-unknown`, and 437 of 3,191 with a limit of 4. None of those had run.
No call failed when the clients called the server directly, or when it had no limit.

**Found by.** An independent test of clients at 6258d9af.

**Cause.** Calls from one address share a tunnel. By reading, the transport from `newCallTransport` (internal/gateway/grpc.go) sends them before the server's settings have come.
The server answers the excess with `REFUSED_STREAM`, which means that they did not run. The gateway neither repeats them nor passes that on, which gRPC's clients
would retry by themselves. `serveCall` reports each as interrupted.

**Fix.** Not fixed yet.
