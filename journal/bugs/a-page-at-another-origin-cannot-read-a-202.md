# A page at another origin could not read a 202, or Driftwell's errors

**How it showed.** In Chromium, with an app that allows every origin, a script's `fetch` of a queued route failed with "Failed to fetch". Sent twice, the write ran twice. With an `Idempotency-Key` it ran once. A 422 `key-reused` looked the same.

**Found by.** A tester of clients suspected it, and it was then shown on real processes.

**Cause.** Those answers are the gateway's, and had no CORS headers. On a route with no method, a preflight was queued too, so the page's write was never sent.

**Fix.** The gateway cannot know which origins the app allows. So it lets every origin read those of its answers that depend neither on what the app did nor on who the caller is: 202, 413, 504, and 503 but for `app-failed`.
A preflight is never queued, and never gets those headers. Four things would still have told a page something, and are kept from it.

| What | Would tell | So |
|---|---|---|
| An error's `detail` | whatever a reason quotes | It is a fixed sentence. |
| The token | what the visitor has seen | It is not among the exposed fields. |
| Two `Location`s for one key | whether the visitor's cookies are the same, or absent | Each has a random nonce. |
| A `202` at a `Location` | the same, since only the same caller's ticket opens | It cannot be read with credentials. |

In Chromium, on real processes, a page at another origin then read the `202`, its key and its `Location`, with credentials and without.

**What stays hidden.** The ledger's 409 and 422 tell of a visitor's keys, or of the size or loss of an answer, so they still look like network errors, as do 400, 404, 431 and 501. A network error promises nothing, and a retry with the same key is safe.
Not to queue such a page's writes would have disclosed nothing at all, but would lose its telemetry or votes whenever the primary is out of reach (P46).

**Cost.** Any page can learn that a host which its visitor reaches is a Driftwell service, that a route is queued, its limit on bodies, and that it is refusing requests. That holds on a private network too.

**Tests.** `TestAPageThatTheAppAllowsCanReadThatItsWriteIsQueued`, `TestAPageAtAnotherOriginReadsNothingOfTheApps`, `TestALocationTellsAPageNothingOfItsVisitorsCookies`, `TestOnlyTheAppAnswersAPreflight`.
