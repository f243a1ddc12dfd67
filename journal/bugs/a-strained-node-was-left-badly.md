# A strained node's clients and work could not always leave it

Found by a review of [the remedies for bad seconds](../bad-seconds.md). None had been seen on a cluster.

| What could happen | Why | Now |
|---|---|---|
| A load balancer had neither of a site's nodes. | A node covered for its neighbour from its first health check after a restart, or 750 ms after it had itself failed one. Load balancers wait for several passes before they take a node back. | It must have passed five in a row, over 10 s. |
| DNS sent a site's clients elsewhere, or had no answer for a service confined to it. | Any health check, a monitor's too, made a neighbour count as reachable, though it had no public address or no HTTPS. | Only a neighbour with the same kinds of address, and HTTPS, is asked. |
| One download, or steady long polls, kept a primary on a node that was stalled for up to half of the time. | A flight to a neighbour is a plan, so it waited for a gap. It was abandoned after a minute and planned again, and the flight to another site was never tried. | It waits only as that other flight does. |
| A primary whose node was crippled as it waited for a gap stayed for up to a minute. | The wait gave way only to an order or a lost member. | It gives way to that too. `TestAPrimaryThatIsCrippledWhileItWaitsForAGapStopsWaiting` takes 5 s, against 52. |
| An overloaded node copied a service that could not move, and shed no other meanwhile. | Shedding looked for late writes, but not for downloads or long polls. | Such a service refuses, and another is chosen. |

A node whose load balancer has lost sight of it still covers for up to 35 s.
