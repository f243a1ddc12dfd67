# A browser showed one instance's data for another key

**How it showed.** With `instances: {key: header X-Room}` at `linearizable`, a page in Chromium asked for room `bob`'s document and got room `ada`'s, with 200.
It appended to that text and saved it, which overwrote `bob`'s. That took no fault, and came in 2 of 2 runs. With `Vary: X-Room` from the app it did not.

**Promise.** Each [instance](../../docs/reference/instances.md) keeps a service's promises with an unmodified app, so a linearizable read shows that instance's writes (P16, P170).

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. Deploy, with `reads: [GET /]` and that key, an app that ignores `X-Room`. `PUT /doc` stores a file. `GET /doc` serves it with `Cache-Control: no-cache` and `Last-Modified`, and heeds `If-Modified-Since`.
2. `PUT /doc` with `X-Room: bob`, and two seconds later another text with `X-Room: ada`.
3. From one page, `fetch("/doc", {headers: {"X-Room": "ada"}})`, and then the same for `bob`. The page names no key, so a proxy that caches nothing served it from the same origin.
4. The browser sends `ada`'s date to `bob`'s instance, gets 304, and shows `ada`'s body. Both responses have only `Vary: Driftwell-Session`.

**Cause.** The gateway chooses the instance by a header, and `setHead` in `internal/gateway/answer.go` did not add that header to `Vary`. The app cannot be expected to, since it finds its key in `DRIFTWELL_INSTANCE`.
By reasoning, a response with a lifetime is reused with no request at all, and a shared cache passes it between users.

**Fix.** The key's header is added to `Vary`. A cache may still offer another key's `ETag` (RFC 9111, section 4.3.1), which can be equal by chance. So a browser's read loses its `If-None-Match`.

**Tests.** `TestNoCacheIsLedToTakeOneInstancesResponseForAnothers`.

**Cost.** With a key in a header, browsers get a whole body where an `ETag` would have earned a 304.
