# A full listen queue at one port stopped all of a service's ports

**How it showed.** An idle app served HTTP at one port. At a public TCP port it served one client at a time, with a backlog of 5.
Ten clients connected there. Every HTTP write then got 503 `overloaded` after 15 s, and reads took up to 19 s. With a slow
server on a `forward` port, requests to the idle port took 4 to 6 s. With four clients, all 90 requests were prompt.

**Found by.** An independent test of clients and connectors at 73141ac5.

**Cause.** `handshakes.dial` in `internal/container/handshake.go` has one turn for the container's whole network. A dial keeps that turn
while it waits for a place in its listener's queue, so dials to all other ports wait behind it. Only handshakes with the same listener need take turns.

**Fix.** Each port has its own turn.

**Cost.** One small allocation for each connection.

**Test.** `TestADialThatWaitsAtOnePortHoldsUpNoOther`.
