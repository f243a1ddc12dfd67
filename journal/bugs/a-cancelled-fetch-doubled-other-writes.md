# One cancelled `fetch` made a browser's other writes run twice

**How it showed.** A page sent 220 POSTs and aborted one. The gateway closed the connection, Chromium sent the rest again, and 36 ran twice.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** A handler waited for a write at its own node even after its stream was reset. The server queues new streams behind such handlers, so a guard closed the connection to save memory.

**Fix.** The handler ends with its stream, as it did for a write at another node, and the guard is gone. A request with too many trailers gets 431 and a GOAWAY, and the other streams finish.
A connection is still reset if its client's unread bytes are exhausting the kernel's memory.

**Tests.** `TestOneResetStreamCostsTheOthersOfABusyConnectionNothing`, `TestAHandlerEndsWithItsStreamThoughItsWriteGoesOn`, `TestTooManyTrailersEndAConnectionOnlyAfterItsOtherStreams`. The first two replace a test that required the closing.

**Cost.** A handler that is storing a queued write still outlasts its stream until the holders reply. Only the server's own limit of a thousand bounds the streams behind it.
