# With `hold: sync`, a replaced primary acknowledges a write that changes none of its bytes

**How it showed.** A client set a value to `on` at the new primary, and then to `off` at the old one. Both updates were acknowledged, each after an `fsync`. The value stayed `on` for good.
That came in 4 of 4 runs, and the old primary went on acknowledging for under a second. In 2 of 2 runs with a value that it did not hold already, the connection was reset with no reply.
Isolation alone, and a pause alone, did not show it in one run each.

**Promise.** "A write there is never acknowledged" ([Databases](../../docs/reference/connections.md#what-hold-sync-gives-up)). That page gives up only the freshness of reads.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. Put 80 ms between the sites. Deploy SQLite with `synchronous=full` behind a line protocol, on a port with `expose: tcp` and `hold: sync`.
   `set V` runs `UPDATE t SET v=? WHERE k=1`, calls `fsync` on the state directory, and replies with the count of rows.
2. Connect at a, send `set off`, and keep the connection.
3. Run `dev pause a` and `dev isolate a`. Connect at b until `set on` is acknowledged.
4. Send `set off` on the first connection, and run `dev resume a`. The reply counts one row.
5. Run `dev heal`, and read the value.

**Cause.** SQLite writes no page whose bytes stay the same, so the sync's cut is empty. For an empty cut, `commitWait` in `internal/replica/primary/syncs.go` does not have the primary confirmed.

**Fix.** Such a sync waits until a quorum has confirmed the primary, and so do bytes after a write that syncs by itself.

**Cost.** A sync with nothing to save takes a round trip, like any other.

**Test.** `TestASyncWithNothingToSaveWaitsForAQuorum`.
