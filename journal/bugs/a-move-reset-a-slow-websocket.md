# A move resets a slow WebSocket, which loses committed messages

**How it showed.** At a move, 3 of 3 slow clients that sent a ping every second got 62 to 75 of 100 committed messages, and then a reset with no close frame. Without the pings, all three got every message and 1012.

**Promise.** A move [sends what has committed](../../docs/reference/connections.md#what-is-promised), and closes a WebSocket with 1012, between frames (P39).

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. The app accepts a WebSocket on a read route, sends 100 frames of 1,000 bytes at once, and keeps it open.
2. Connect at c with `SO_RCVBUF` of 8,192. Read 2,000 bytes every 150 ms, and send a ping every second.
3. Half a second after connecting, run `driftwell move app --primary b`.

**Cause.** `relayWebSocket` in `internal/gateway/stream.go` closes the socket `closeGrace`, two seconds, after its last write, though the kernel may still hold frames. The client's next bytes then draw a reset, which drops them.

**Fix.** `closeGrace` begins only once the client has acknowledged every byte, or has taken none for 30 s.

**Cost.** A slow client's connection stays open for that long.

**Test.** `TestASlowClientsHeartbeatsCostItNoMessage`.
