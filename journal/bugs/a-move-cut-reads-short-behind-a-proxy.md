# A move cuts reads short behind a proxy, and they look whole

**How it showed.** In four moves, 32 linearizable reads got 200 with a `Content-Length` and only a part of their body, in each of two runs. That is every read that was running.
Long polls got the proxy's 502 as the app's own response, 2 and 4 times. Clients that went straight to the app saw neither.

**Promise.** A response that was cut short never looks whole (P75). A move [runs polls again](../../docs/reference/connections.md#long-polls) at the new primary. A request is delayed or refused, and never answered wrongly.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. The app, on port 8080, exits at SIGTERM. It answers `GET /front/report` with 50 lines in half a second, and `GET /front/poll` after 4 s. It uses chunks, but for an HTTP/1.0 request it ends the response by closing, as Go's and Node's servers do.
2. Add nginx 1.22 as a sidecar, with `listen 8081; location / { proxy_pass http://127.0.0.1:8080; }` and `STOPSIGNAL SIGQUIT`. By default it asks in HTTP/1.0.
   The spec has `reads: [GET /]`, `require_framing: true`, `sidecars: {front: {image: ./front.tar, port: 8081}}` and `forward: [{path: /front, port: 8081}]`.
3. Have eight clients read the report in a loop, and two the poll. Run `driftwell move app --primary b`, and back.
4. Count the lines of each 200.

**Cause.** A drain waits for writes, and `supervisor.stop` in `internal/replica/primary/finish.go` ends streams, but reads that are running go on while the containers are stopped in turn.
The proxy outlives the app and completes their responses. `client.receive` in `internal/replica/app/client.go` doubts a framed response only once `Container.Killed`, which a stop in order sets last.
`Primary.read` asks `wasStopped` only after an error, so the stop's last cut releases the response.
By reading, a deploy, a restart and a node's clean stop do the same. So does an app whose read needs a sidecar with `after_app`, and a gateway may cache the part.

**Fix.** A response that ends while the containers are ending or being stopped is dropped, if the service has sidecars, or the response has no length or is a 5xx.

**Cost.** Each such response reads one file of `/proc` for each container. An app that sends one whole and exits at once may leave its write in doubt.

**Test.** `TestAProxysAccountOfAnAppThatStopsOrCrashesIsNoAnswer`.
