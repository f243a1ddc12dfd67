# A queued write's `Location` showed its response to anybody

**How it showed.** A write had its login in `X-Who`. A `GET` of its `Location` without that header got the app's response.

**Found by.** An independent review of the gateway's fixes.

**Cause.** The `Location`'s query stood for all of the write's headers whose names did not suggest a login.

**Fix.** It stands only for a CSRF token. A `GET` that lacks another header still learns that the write waits or has run, and then gets `answer-gone`.
So does one of a `Location` from 60fc4d91, which used to get `in-doubt` though its write had succeeded.

**Cost.** A client must repeat a header that only its write needed, or the spec must list `idempotency.caller`.

**Tests.** `TestALocationIsBoundToALoginOfAnyName`, `TestARecallGetsOnlyItsOwnCallersResponse`.
