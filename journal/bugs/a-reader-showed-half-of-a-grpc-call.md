# A reader showed half of a gRPC call

**How it showed.** Two balances always add up to 100 for a direct client. While unary gRPC calls moved money between them, a snapshot reader gave 99 for 318 of 984 reads, and for 323 of 982 in a second run.
With the same transfers sent by `POST`, none of 955 did.

**Promise.** No read, at any level, shows half of a write (P4). [The known issues](../../docs/known-issues.md) except a background job and a WebSocket's work, which have the same cause. No page counts a call among those.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.** With the primary at a, a copy at b, `readers: snapshot`, `consistency: eventual` and `reads: [GET /]`:

1. The app serves gRPC on its `port`, and HTTP on one under `forward`. A transfer replaces one file, and another 300 ms later. Transfers and reads take one lock in memory.
2. Make a call every two seconds, and read the sum at b meanwhile.

**Cause.** The primary sees only the bytes of the calls' tunnel (`Primary.Connect`), and counts no call as a running write. So a cut in the middle of one passes for quiet (`watchCut` in `internal/replica/primary/live.go`).
By reading, it is the same for a message on a TCP port.

**Fix.** If the service has readers, the primary follows the tunnel's frames. No cut is quiet from a call's request until its next message or its end, for up to five minutes, or for a request timeout after its client cancels it.

A TCP port or a WebSocket does not show which messages get a reply, so one-way traffic would hide every cut. That stays open: `TestNoReaderIsShownHalfOfWhatAPortsMessageBegan`.

We built the same rule for ports: no cut is quiet from a client's bytes until the app's next. That test passed, as did the package's others. But its steps are also
those of a heartbeat that gets no reply, so one such connection would keep every state from readers and backups. It was not kept.

**Cost.** Calls that only read hide cuts too. While calls overlap, readers lag by up to ten seconds, and new calls wait for up to one.

**Tests.** `TestNoReaderIsShownHalfOfACall`.

**Later.** Cuts are now [hidden for as long as the work lasts](../hiding-work.md), on ports and WebSockets too.
