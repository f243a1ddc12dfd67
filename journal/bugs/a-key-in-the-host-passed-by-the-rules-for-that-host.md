# With `key: host`, requests pass by every rule that names a host

**How it showed.** A `GET` that the spec lists under `writes` ran twice with one `Idempotency-Key`. A request for a host that `forward` leads to port 9000 was answered by port 8080.
That took no fault, and came in 2 of 2 runs. The deploy gave no warning. With the key in a header, the same rules held.

**Promise.** A retry takes effect at most once (P24). A request gets [the stricter treatment](../../docs/reference/spec.md#reads-and-writes) if a pattern spells its host in another way, though a key is not among the spellings listed there.
A request at the bare host names no key, so the rules as written can apply to no request at all.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. The app listens on 8080 and 9000, and answers with its port. `GET /add` appends a line to a file.
2. Deploy it with `hosts: [shop.example, admin.example]`, `reads: [GET /]`, `writes: [GET shop.example/add]`, `forward: [{host: admin.example, port: 9000}]` and `instances: {key: host, create: always}`.
3. Send `GET /add` twice, with `Host: ada.shop.example` and one key. Count the lines.
4. Send `GET /` with `Host: ada.admin.example`.

**Cause.** `Router.match` and `Spec.PortFor` in `internal/spec` compare the request's whole host, key included. By reading, a read's stronger level is passed by in the same way.

**Fix.** Both comparisons take the key off first. If a pattern names one key's own host, the request gets the stricter of the two routes.

**Cost.** None.

**Test.** `TestARuleForAHostHoldsForEachKeyUnderIt`.
