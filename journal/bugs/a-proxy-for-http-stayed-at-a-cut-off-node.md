# A proxy for HTTP stayed at a node that was cut off

**How it showed.** After its node's site was isolated, `driftwell proxy app http` gave every new connection a 503 after 20 s, for the whole minute that was tried. The service had failed over, and other gateways served it.
A proxy that was started after the fault worked at once, and one for a TCP port changed its node in 0.6 s.

**Promise.** If the proxy's node is lost, new connections go through another (P222). The user of a private service has no other gateway to try.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.** On a development cluster with the sites a, b and c:

1. Deploy any HTTP app, and run `driftwell proxy app http`. It picks a-1.
2. Run `driftwell dev isolate a`, and wait until b's gateway answers.
3. Send requests through the proxy, each on a new connection.

**Cause.** `Proxy.openAt` in `internal/admin/proxy_client.go` looks for a better node only while an opening waits, or after it fails. For the HTTP port, `Dialer.Dial` returns the node's own gateway at once.

**Fix.** The proxy asks its node every two seconds whether it is in touch, and chooses anew if not.

**Cost.** One small call in that time.

**Tests.** `TestAProxyForHTTPLeavesANodeThatIsCutOff`.
