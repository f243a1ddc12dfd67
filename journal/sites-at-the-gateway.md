# `sites` holds at the gateway too

**The problem.** A spec's `sites` kept copies and logs at home, but any gateway took the service's requests, and our own name servers sent each client to the nearest, wherever that was.
So a traveller's data passed through a machine abroad. A deploy that gave up a site also returned while the data was still there. Both were found by reading.

## Options

| Option | Result |
|---|---|
| Only a refusal at gateways abroad | Built for 0.4.0, and dropped: DNS went on sending clients there, so it cut them off. |
| Only DNS | Leaves every other way of reaching a gateway, such as a load balancer or a pooled connection. |
| A redirect | Sites have no host names of their own, and a browser's session lives at one origin. Not built. |
| DNS, and 421 for every request abroad | Built, and taken out again. See below. |
| **DNS, and TLS that is passed on unread** | Kept. |

**Why 421 lost.** Any gateway is meant to take any request, and a load balancer that picks any healthy one cannot act on a 421. Eleven end-to-end tests and the promise scenarios had to
be steered round the refusal, which showed what it would do to users. It also came too late: a gateway must decrypt a request before it can refuse it.

## How it works

A node abroad parses only the ClientHello, with a TLS server whose writes are dropped. It then sends the bytes, and the client's address, over a trunk to the nearest node within `sites` that has a port for HTTPS.
That node never passes them on again. It serves them over a loopback socket, and not a pipe in memory, so that resets, deadlines and bounds are those of any connection. `expose: tls` comes with that for nothing.
Any node still answers an ACME challenge itself.

| A gateway abroad still sees | It then |
|---|---|
| An HTTP/2 request on a connection that was made for another name | Returns 421, on which a browser makes a connection for the right name. |
| A request on a connection from before the deploy that gave up its site | Returns 503, and closes the connection. |
| Plain HTTP, `expose: tcp`, or a request that a load balancer has decrypted | Serves it. It has been in the clear outside `sites` already. |
| TLS with no name, or HTTP/1 or gRPC under another name | Serves it, since that client would come back the same. |
| Any TLS before the upgrade is finished, or if no node within `sites` has a port for HTTPS | Serves it. |

Nothing of these is cached or stored there.

## What it costs

- A handshake through a gateway abroad takes its round trips to `sites`, and one more to open the link. That gateway no longer serves static reads from its cache over TLS.
- That gateway cannot see where a request ends, so even a clean stop resets the connections that it carries. If it reaches no gateway within `sites`, the client gets a reset before the handshake, and no 503.
- Each such connection counts as nine at both nodes, for the link's window, and takes two descriptors at the second.
- Every ClientHello is parsed twice.
- Each stream under TLS has a goroutine that looks every 5 s whether its site has been given up, and ends it if a new connection would be passed on.
  A download is not resumed there, and a gRPC call is not waited for. The same check for `expose: tls` has no test.
- If no gateway within `sites` is healthy, DNS fails the query.
- Giving up a site takes as long as moving its members, and exits 4 while any node is down. Each later deploy of a service with `sites` asks for its status once.

Nothing here was timed.

**Tests.** `TestAStreamEndsAtASiteThatADeployGivesUp`,
`TestAGatewayOutsideAServicesSitesPassesItsTLSOnUnread`, `TestAConnectionThatIsPassedOnKeepsItsClientAndHowItEnds`, `TestAGatewayAbroadRefusesOnlyWhatANewConnectionWouldKeepFromIt`,
`TestOnlyGatewaysWithinAServicesSitesAreNamed`, `TestADeployReturnsOnlyOnceMembersHaveLeftTheSitesThatItGivesUp`, `TestADeployNamesTheNodesThatMayStillServeThePublic`.
