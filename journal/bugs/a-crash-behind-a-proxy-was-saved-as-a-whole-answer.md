# Behind a proxy, a write that the app's death cuts short gets a whole 200

**How it showed.** The app's first process exited after storing 10 of an import's 50 rows. The client got 200 with a `Content-Length`, and its retry got that again with `Idempotent-Replayed`.
So it was for 5 of 5 writes in each of two runs. Sent straight to the app, all five got 409 `in-doubt`.
nginx would complete such a response without Driftwell too. But here the container that Driftwell watches has died, and the half is saved for every retry.

**Promise.** A response that was cut short never looks whole (P75). [The fault model](../../docs/guarantees.md#what-driftwell-survives) excuses a connection that a living process closes, but offers `require_framing` as the cure, and that was on.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. The app, on port 8080, takes `POST /front/import`. It sends 200, and then a line for each row that it stores, 5 ms apart. After ten rows it calls `_exit(1)`. It uses chunks, but for an HTTP/1.0 request it ends the response by closing, as Go's and Node's servers do.
2. Add nginx 1.22 as a sidecar, with `listen 8081; location / { proxy_pass http://127.0.0.1:8080; }` and `STOPSIGNAL SIGQUIT`. By default it asks in HTTP/1.0.
   The spec has `reads: [GET /]`, `require_framing: true`, `sidecars: {front: {image: ./front.tar, port: 8081}}` and `forward: [{path: /front, port: 8081}]`.
3. Send that request twice with one `Idempotency-Key`, and read the rows.

**Cause.** For a framed response, `client.receive` in `internal/replica/app/client.go` asks only `Container.Killed`. That is set once the runtime has heard of the exit and begun to kill the sidecars.
The proxy sees the closed socket sooner, and sends its last chunk first. [A move does the same to reads](a-move-cut-reads-short-behind-a-proxy.md).

**Fix.** A response that ends while the containers are ending or being stopped is dropped, if the service has sidecars, or the response has no length or is a 5xx.

**Cost.** Each such response reads one file of `/proc` for each container. An app that sends one whole and exits at once may leave its write in doubt.

**Test.** `TestAProxysAccountOfAnAppThatStopsOrCrashesIsNoAnswer`.
