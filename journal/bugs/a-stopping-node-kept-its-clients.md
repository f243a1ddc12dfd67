# A stopping node never asked clients to leave their connections

**How it showed.** Twenty clients kept their connections through HAProxy in TCP mode, which followed the health check. A clean stop dropped a write of 13 of them.
Beside one slow write, 11 got 504 for writes of half a second, which then ran. No `--drain` helped.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** DNS and TCP load balancers turn only new connections away, and the node did nothing about the old ones until it closed them under the next request.
The ten seconds for its last requests also ran while it waited for a slow write, so what had arrived meanwhile got no time at all.

**Fix.** From the signal on, every answer but a WebSocket's has `Connection: close`, which is a GOAWAY in HTTP/2. The ten seconds begin after the wait for writes.

**Cost.** A stop that has waited for a slow write can take ten seconds more.

**Test.** `TestAStoppingNodeAsksClientsToLeaveTheirConnections`.
