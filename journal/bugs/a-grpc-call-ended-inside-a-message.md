# A move ended a gRPC call inside a message

**How it showed.** The status `UNAVAILABLE` came in the middle of a message. Go's client reports that as `INTERNAL`, which callers do not retry.

**Found by.** An independent test of gRPC at 60fc4d91.

**Cause.** The gateway passed bytes on as they came.

**Fix.** It passes on only whole messages, unless one has over 16 MiB.

**Cost.** A copy of each message, whose first byte waits for its last. What is held counts among the gateway's transfers.

**Tests.** `TestAnInterruptedCallEndsAfterAWholeMessage`.
