# A clean stop broke off the writes that only passed through the node

**How it showed.** A node that had no primary was stopped cleanly. A second later it broke off the answer of a write that was reporting its progress, and a chunked download. A write that took 15 s had its connection closed with no answer at all, and then committed.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** The gateway closed every stream as soon as its drain was over, and every connection ten seconds later. Only a handover waited for long writes, and the tests stopped only primaries.

**Fix.** Only WebSockets and events that answer a `GET` are closed at once. Other reads have the ten seconds, and writes until a minute after the signal. What is left is then cancelled, so that it gets 503 or 504.

**Cost.** A stop takes up to that minute if a long write is running through the node, or a long poll on a write route.

**Tests.** `TestACleanStopFinishesTheWritesThatPassThrough`, `TestARequestThatOutlastsAStopIsStillAnswered`.
