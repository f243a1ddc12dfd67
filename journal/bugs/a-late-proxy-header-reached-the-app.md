# A late PROXY header reached the app

**How it showed.** A load balancer's first bytes came after 1.5 s, and the app read `PROXY TCP4` as its client's.

**Found by.** An independent test of TCP ports at 60fc4d91.

**Cause.** After a second of silence, the connection was taken for good to have no header.

**Fix.** The first bytes that come later are still checked, and a header is dropped. One that is split within its signature still passes, since waiting for more would hang a client's short message.

**Tests.** `TestAPROXYHeaderThatComesLateDoesNotReachTheApp`.

**Cost.** Such a connection still counts as the load balancer's, and not as its client's.
