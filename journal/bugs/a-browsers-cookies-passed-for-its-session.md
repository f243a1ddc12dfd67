# A browser's cookies passed for its whole session

**How it showed.** At `session`, a browser's read lacked what it had written or seen (P17, P21), in three ways that earlier fixes had left.

- It wrote at `NAME.domain` and read at `NAME`, or [the other way round](each-host-had-its-own-session.md).
- [Its first session read, over HTTP, overlapped a weak read over HTTPS](a-first-session-read-over-http-hid-a-read-over-https.md).
- The app answered a write with `Clear-Site-Data`, and [one of its first requests was answered later still](a-browsers-first-requests-overlapped.md).

**Found by.** A tester of clients and connectors, and reviews of the earlier fixes.

**Cause.** The gateway guessed, from a further cookie named `Driftwell-Session.whole`, when a browser's cookies covered all that it had seen.

**Fix.** The guess is gone, with that cookie. At the session levels a browser's read is linearizable unless it sends the header.
A `User-Agent` that begins with `Mozilla/` now shows a browser too: over plain HTTP, a script whose page withholds `Referer` sends no other sign.

**Why nothing cheaper will do.** This is reasoning. An answer at `NAME` can change no cookie of `NAME.domain`. So a browser's read at the one is the same, byte for byte, whether or not it has just written at the other.
A copy that answers it must have heard of every write that any browser has been told of, which is what a linearizable read ensures. The other ways out are to refuse browsers at one form of the name,
which breaks those who use it, or to hold every answer until all copies have its version, which lets one site that is cut off stop the service.

**Cost.** This is large. Every browser's session read takes a round trip to the primary, and is refused at a site that is cut off. That broke P50, and was [a bug of its own](a-cut-off-site-refuses-a-browsers-session-reads.md). With live readers a nearby copy still gives the answer; with snapshots the primary does.
That was already so at a service with `hosts`. Weak reads, scripts that send the header, and other clients' jars are as before.
The benchmarks' clients that keep cookies do not look like browsers, so for real ones the figures at `linearizable` apply. It was not timed apart.
A key in the spec by which a tenant says that browsers use only one origin would win some of it back, and is a new feature.

**Tests.** `TestABrowserThatUsesBothFormsOfANameReadsItsWrite`, `TestAFirstSessionReadOverHTTPDoesNotHideAWeakReadOverHTTPS`, `TestASlowFirstAnswerDoesNotReplaceACookieThatWasCleared`, `TestAPageThatSendsNoTokenMissesNoneOfItsWrites`.
