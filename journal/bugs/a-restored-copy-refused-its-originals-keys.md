# A service that was restored under another name refuses the keys that its original passes on (open)

**How it showed.** From 374 s after the restore, each new write that the original passed on got 409 `in-doubt`, and did not run. That was 10 of 10 in each of two runs, with no fault.
A service that was deployed afresh ran the same calls, and so did a fork for eight minutes. With default settings it should begin after about 19 minutes.

**Promise.** The app [can pass its key on](../../docs/http.md#writes-and-retries), even to another service on Driftwell. `in-doubt` is final, and says that a fault lost the response.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. Deploy `shop` with `idempotency: {answers: 1m}`, which only shortens the wait. Run `driftwell restore shop --at now --name orders`, and deploy `shop` again with `uses: [orders]`.
2. Every second, send `shop` two writes without a key. For each it posts to `http://orders.internal`: once with no key, and once with the `Idempotency-Key` that it was given.
3. Watch the second kind's responses, and the state of `orders`, for seven minutes.

**Cause.** `Service.Inherits` in `internal/gateway/gateway.go` holds for the original's incarnation, though that still runs and makes new keys. `Primary.lookUp` in `internal/replica/primary/write.go` takes any inherited key without a record
for a stale one, once the ledger has forgotten a gateway's key. This is left over from [an earlier fix](a-key-from-another-service-never-ran.md).

**To try.** Record the source's version at the restore. A key that was born after it cannot be among those that were taken over, and is a client's.

That changes the catalog's record, so it waits for the cluster's next version. Since [a renamed restore is a fork by default](a-renamed-restore-acted-for-its-original.md), step 1 needs `--live`, or a backup.

**Tests.** `TestAKeyThatASourceMadeAfterTheRestoreIsNotInherited`, which is expected to fail.
