# A clean stop lost the answers that were on their way to other gateways

**How it showed.** A write had finished, and its answer of 10 MiB was crossing a narrow link to a healthy gateway when the primary's node was stopped cleanly. The client got 409 `answer-gone`. A slow client of a streamed answer got a third of it. Neither could be had again.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A stopping node waited for its own gateway's requests only, and then closed its connections to other nodes. The same went for a node that relayed a write, and for reads that had become streams.

**Fix.** `exchange.Deliveries` counts each large answer and each stream that will end, until the other gateway has closed its end, and each relayed write. A stopping node waits for those before it stops its members, and once more afterwards, since a primary that cannot hand over answers until then.

**Cost.** A stop takes up to a minute if a slow client at another gateway is taking a write's answer, and each of the two waits may add ten seconds to that. A stream counts as open until its gateway has passed on its last byte.

**Left.** An answer of up to 256 KiB travels inside the reply, whose arrival nobody confirms. If that is lost, the retry brings the saved answer, unless `limits.saved_answer` is smaller.

**Tests.** `TestACleanStopWaitsForAnAnswerToReachAnotherGateway`, `TestAStreamIsOwedUntilItsGatewayHasClosedIt`, `TestARelayOwesAWriteFromItsArrival`.
