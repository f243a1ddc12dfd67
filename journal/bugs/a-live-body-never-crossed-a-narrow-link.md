# A large body never crosses a narrow link within `request_timeout`

**How it shows.** With 40 MiB on a link of 8 Mbit/s between gateway and primary, an upload gets 504 after 35 s and a read 503, however often they are tried. A write with such an answer runs, and its client gets 504.

**Found by.** A tester of clients and connectors.

**Cause.** An attempt has `limits.request_timeout` and 5 s for the request's trip, the app and the answer's trip together.

**Fix.** An attempt at another node ends only when it has made no progress for that long. The promise of a response in time (P53) now leaves out a large body's trip. See [bodies](../bodies.md).

**Test.** `TestALargeBodyCrossesANarrowLinkWhileItsBytesMove`.
