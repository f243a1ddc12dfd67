# A TLS client that paused lost the end of its download

**How it showed.** 2 of 800 clients that waited 9 s before they read were reset.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** Go's TLS gives `close_notify` five seconds, and their sockets were just full.

**Fix.** It is sent only once the socket has room.

**Cost.** None.

**Test.** `TestATLSClientMayPauseJustBeforeTheEnd`.
