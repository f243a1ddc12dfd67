# A large body never crosses a narrow link within `request_timeout` (open)

**How it shows.** With 40 MiB on a link of 8 Mbit/s between gateway and primary, an upload gets 504 after 35 s and a read 503, however often they are tried. A write with such an answer runs, and its client gets 504.

**Found by.** A tester of clients and connectors.

**Cause.** An attempt has `limits.request_timeout` and 5 s for the request's trip, the app and the answer's trip together.

**Not fixed.** A queued write [goes on while its bytes move](a-queued-write-was-given-up-while-its-bytes-moved.md), but no client waits for that. For a live request the same cure would break the promise
of an answer within 20 s and `limits.request_timeout` (P53). To use all of that time would only move the limit from 35 s to 50 s. Neither was built.
[The guide](../../docs/http.md#large-bodies-and-hanging-writes) says to raise `limits.request_timeout` so that it covers the trip.

**Test.** `TestALargeBodyCrossesANarrowLinkWhileItsBytesMove` is an expected failure.
