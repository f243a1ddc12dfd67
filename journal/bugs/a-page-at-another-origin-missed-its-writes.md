# A page at another origin missed its own writes

**How it showed.** In Chromium, at `session`, a page wrote and then read, and a copy answered without the write, ten times in ten. It took a page at another origin than the service,
a page in another site's frame, or a write that the app answered with `Clear-Site-Data: "cookies"`.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** In those cases a browser does not keep or send the cookie, and the gateway took a request without a token for one from a client that had seen nothing.

**Fix.** At the session levels, a browser's read is linearizable if it has no token, or is for a page of another origin and has none in the header. `Sec-Fetch-Site` shows that, or over plain HTTP `Origin`, `Referer` or `Upgrade-Insecure-Requests`.
A browser without a cookie gets one only from a write or a linearizable read, since any other might cover too little. [That was wrong too](a-browsers-first-requests-overlapped.md).

**Review.** The first fix trusted a visit to bring any cookie that there was, and any cookie to be the latest. A tester showed that neither holds after a write from another origin.

**Cost.** Such reads wait for the primary, and are refused at a site that is cut off. They include every first visit, and every link from another site.

**Tests.** `TestAPageThatSendsNoTokenMissesNoneOfItsWrites`, `TestAWeakReadDoesNotReplaceACookieThatWasCleared`.

**Later.** A wider fix replaced this one: [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).
