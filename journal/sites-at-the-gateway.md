# `sites` holds at the gateway too

**The problem.** A spec's `sites` kept copies and logs at home, but any gateway took the service's requests, and our own name servers sent each client to the nearest, wherever that was.
So a traveller's data passed through a machine abroad. A deploy that gave up a site also returned while the data was still there. Both were found by reading.

## Options

| Option | Result |
|---|---|
| Only a refusal at gateways abroad | Built for 0.4.0, and dropped: DNS went on sending clients there, so it cut them off. |
| Only DNS | Leaves every other way of reaching a gateway, such as a load balancer or a pooled connection. |
| A redirect | Sites have no host names of their own, and a browser's session lives at one origin. Not built. |
| **Both DNS and a refusal, 421** | Kept. HTTP/2 clients take 421 as a reason to open another connection, and over HTTP/1 the gateway closes it. |

A client's head, and whatever it sends unasked, has left `sites` before any gateway can refuse it. What the refusal keeps at home is the responses. Static reads are exempt, since they show no state.
A gateway whose record is old learns the new spec from the first member that it asks, and then passes on no response. One that is cut off cannot, so the deploy names it and exits 4.

## What it costs

- A load balancer must route such a service by its host. That breaks the older rule that any gateway takes any request.
- If no gateway within `sites` is healthy, DNS fails the query.
- Giving up a site takes as long as moving its members, and exits 4 while any node is down. Each later deploy of a service with `sites` asks for its status once.
- Tests that used `sites` only to get a gateway without a member had to find another way.

Nothing here was timed.

**Tests.** `TestAGatewayOutsideAServicesSitesTakesNoneOfItsRequests`, `TestAGatewayWithAnOldRecordPassesOnNoResponseAtASiteThatWasGivenUp`, `TestOnlyGatewaysWithinAServicesSitesAreNamed`,
`TestAPublicPortIsOpenOnlyWithinItsServicesSites`, `TestADeployReturnsOnlyOnceMembersHaveLeftTheSitesThatItGivesUp`, `TestADeployNamesTheNodesThatMayStillServeThePublic`, `TestADeployTakesEveryInstanceOutOfASiteThatItGivesUp`.
