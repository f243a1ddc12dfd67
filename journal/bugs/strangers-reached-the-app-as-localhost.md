# Every stranger reached the app as 127.0.0.1

**How it showed.** Stock Apache's `/server-status`, which it keeps for its own machine, showed anybody the URLs of other clients.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The node dialled the container's loopback from inside its network, so the connection came from the loopback too.

**Fix.** It still dials the loopback, so an app that listens only there works. But it dials from 192.0.0.3 or 100::3, for which each container has a local route.

**Cost.** Three more system calls for each connection. An app whose `health` is for local callers only, or which believes forwarding headers only from them, must be told the new address.

**Test.** `TestKioskDoesNotTakeAClientForItsOwnMachine`.

**Review.** An independent review tried an outbound network, with listeners on either loopback alone (`TestConnectionsComeFromTheNodesAddressWithAnOutboundNetwork`), and 45,000 connections in a row through its connection tracking.
None failed, and the kernel tracked at most about 13,500.
