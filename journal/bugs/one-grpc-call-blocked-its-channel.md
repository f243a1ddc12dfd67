# One gRPC upload, or 250 open calls, blocked a channel

**How it showed.** A small call hung for 35 s beside an upload that the app was not reading, and beside 300 subscriptions.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** One stream could take its connection's whole window, and a connection could have 250 streams.

**Fix.** A stream gets a 64th of the window, and a connection may have 1,000 streams. Past those [bounds](../../docs/reference/connections.md#bounds) a channel still waits.

**Cost.** A stream's window fell from 1 MiB to 512 KiB, which halves one upload's best rate over a long link. A connection may hold 32 MiB unread.

**Test.** `TestUploadsThatAreHeldBackStopNoOtherCall`.

**Later.** A channel still waited at the new limits. From half of either, a response now brings a GOAWAY, so that later calls take a new connection. Near the limit a call is refused, so that there is such a response.
`TestAChannelThatIsFullIsToldToUseAnotherConnection` shows it.
