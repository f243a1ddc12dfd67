# A cache set a session back

**How it showed.** By reading. A client that sends the token of its latest answer wrote, and then fetched something with `max-age` through its own HTTP cache or a CDN. The cached answer had the token of its first fetch, so the client's next read could miss its write.
Cookies were safe, since an older one never replaces a newer.

**Found by.** Not recorded.

**Cause.** The gateway adds a header that depends on the request, and did not tell caches so.

**Fix.** An answer to `GET` or `HEAD` that may be cached has `Driftwell-Session` in its `Vary`, on one line with the app's own.

**Cost.** A client that sends the header finds its cached answers unusable whenever its token changes. Browsers that use only the cookie lose nothing.

**Tests.** `TestACacheIsToldThatAnAnswerDependsOnTheTokenSent`.

**Review.** An independent review found that an answer with `no-store` got no `Vary` though `CDN-Cache-Control`, `Surrogate-Control` or the like let a CDN keep it. That is fixed: `TestACDNIsToldTooThatAnAnswerDependsOnTheTokenSent`.
