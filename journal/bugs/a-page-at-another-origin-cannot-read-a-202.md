# A page at another origin cannot read a 202, or Driftwell's errors (open)

**How it showed.** In Chromium, with an app that allows every origin, a script's `fetch` of a queued route failed with "Failed to fetch". Sent twice, the write ran twice. With an `Idempotency-Key` it ran once. A 422 `key-reused` looked the same.

**Found by.** A tester of clients suspected it, and it was then shown on real processes.

**Cause.** Those answers are the gateway's, and have no CORS headers.

**Fix.** None was found that discloses only what the app would. These were weighed, and not built.

| Way | Why not |
|---|---|
| Allow every origin, or repeat the request's | Any page could learn what a service on its visitor's private network answers. With credentials it could also probe what became of that visitor's keys. |
| Allow a request that must have passed a preflight | A preflight lets a page send. Whether it may read is for the answer to say, and an app may allow the one and not the other. A simple `POST` has no preflight. |
| Repeat the headers of the app's earlier answers | They may differ by path, caller and time. |
| Ask the app | It must not see the write yet, and these answers are for when it cannot be reached. |

A key in the spec that names the origins would be sound, and is a new feature. Meanwhile [the documents](../../docs/http.md#pages-at-another-origin) say what a script must do.

**Cost.** None.

**Tests.** `TestAPageThatTheAppAllowsCanReadThatItsWriteIsQueued`, which is expected to fail.
