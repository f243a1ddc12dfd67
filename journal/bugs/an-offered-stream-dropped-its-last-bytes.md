# A stream that its member had opened dropped its last bytes

**How it showed.** A WebSocket or an event stream through another node's gateway could lose its last messages when it ended. The client saw an interruption. It was never released.

**Found by.** `TestAStreamIsOwedUntilItsGatewayHasClosedIt`, on a busy machine.

**Cause.** The member's end had been a handler, whose return sends what is queued. Once [the member opened the stream itself](../bodies.md), its end was the caller's, and closing that aborts.

**Fix.** The member half-closes the stream, and waits for the gateway to close it.

**Test.** `TestAllThatAStreamReleasedArrivesHoweverItEnds`.
