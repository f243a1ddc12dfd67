# A record of transactions under faults

[Ports](ports.md) and [held syncs](hold-sync.md) promise that no commit is lost, and that nothing a client has seen is later undone.
The first tests had clients at one gateway, away from the primary. Those can hardly fail: a primary that is cut off cannot reach them.
The clients that a missing hold hurts are at the primary's own site.

## The record

`TestNoTransactionIsLostOrUndone`, in `test/examples`, puts two writers and a reader at each of three gateways, with unmodified PostgreSQL and Redis.
A transaction appends a new number to one of four lists, twice, by two statements. A reader notes a list's last 32 entries and their places.
In the end, every reply must match the final lists, each number must be there twice or not at all, and with `hold: output` no read may be stale.

In one round, the primary loses power, is isolated, is paused, is cut off one way, and is killed. Then all nodes lose power, the service moves, and a release is deployed.

    go test -tags seccomp,examples ./test/examples -v -timeout 1h -run 'NoTransaction|RecordShows' -fault-rounds 2

| Two rounds, one run each | Commits | Reads | Lost commits | Undone reads | Stale reads |
|---|---|---|---|---|---|
| PostgreSQL, `output` | 4,710 | 12,018 | 0 | 0 | 0 |
| PostgreSQL, `sync` | 6,273 | 68,496 | 0 | 0 | 3 |
| PostgreSQL, `sync`, with `O_DSYNC` | 5,794 | 20,399 | 0 | 0 | 0 |
| Redis, `output` | 9,676 | 4,978 | 0 | 0 | 0 |
| Redis, `sync` | 7,043 | 3,513 | 0 | 0 | 0 |

No transaction was torn or repeated. The stale reads have since been [fixed](bugs/a-replaced-primary-answered-reads-on-a-synced-port.md), and the test allows none under either hold.

## That it can fail

The program has no switch for its holds. So `TestTheRecordShowsLossesWithoutAHold` uses `hold: sync` with servers that never sync, and demands losses.
The last two rows are one round with a build in which both waits returned at once.

| | Commits | Reads | Lost commits | Undone reads |
|---|---|---|---|---|
| PostgreSQL with `fsync = off` | 13,392 | 44,148 | 133 | 1,051 |
| Redis with `appendfsync no` | 46,512 | 23,175 | 3,279 | 1,601 |
| Redis, `output`, without the wait | 19,033 | 9,501 | 1,184 | 572 |
| Redis, `sync`, without the wait | 20,325 | 10,123 | 1,403 | 680 |

## What else was tried

These were single trials on development clusters, and are not in the tree.

- **Thirteen ways to sync,** each at a primary that had just been isolated: `fdatasync`, the same under a signal every millisecond, the same in a sidecar, `sync`, `syncfs`,
  `sync_file_range`, `fsync` of a directory, `msync`, `O_SYNC`, `O_DIRECT` with `O_DSYNC`, `RWF_SYNC`, and `sendfile` and `copy_file_range` into a file with `O_DSYNC`.
  None let an acknowledgement out, for the operator with the write log, or for a tenant (who has no such `sendfile`) without it. An app that did not sync replied every time.
- **Two services that call each other,** moved and deployed at the same moment, and through power losses and isolation. Neither hung, and at none of eight checks had the callee counted more than the caller had kept.
- **Clients that were silent, or read nothing, for 70 s,** at a public port, over TLS and through `proxy`. Each then got all its bytes, and a clean end.
- **3,000 connections from one address** to a service with room for 768. They displaced only each other.
- **2,000 damaged TLS handshakes** all ended with their input, and 200 unfinished ones after 30 s.

The trials found [a clean end that should have been a reset](bugs/a-killed-app-ended-its-connections-cleanly.md),
and [connections with no bound on their memory](bugs/a-tenants-own-connections-had-no-bound-on-memory.md).

## A gateway that has not heard of `private: true`

A member told such a gateway the new spec, and the gateway went on serving the public by it. Refusing at that point was built, and dropped:
if a recovery then lost that release, the gateway would send no request by which to find out. [The member now refuses](bugs/an-old-record-opened-a-private-service.md).
