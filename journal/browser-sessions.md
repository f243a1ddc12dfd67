# Browsers' sessions

**The problem.** After [three wrong answers](bugs/a-browsers-cookies-passed-for-its-session.md), every browser's session read was made linearizable. So no browser got a near read,
and a site that was cut off refused them all. The benchmarks hid it, because their clients kept cookies without looking like browsers.
A logged-in Django page from Tokyo took 1,236 ms with a reader in Tokyo, and 1,051 ms from one bare server in London.

**The rule** is at the top of `internal/gateway/jar.go`. Browsers are served at one host, and two cookies show that nothing was cleared since a linearizable read.

## Options

Each was tried in a prototype with Chromium 156, against a copy that always answers at the oldest version that the read allows.

| Case | One cookie, last response wins | Trust the tokens' cookies | A name and no proof | Name and proof |
|---|---|---|---|---|
| A script, a form, a link, two tabs, a service worker | near | near | near | near |
| A slow read ends after a write | wrong | near | near | near |
| `Clear-Site-Data` with slow responses | wrong | wrong | wrong in one case | linearizable |
| The service's other host | wrong | wrong | turned away | turned away |
| A request without credentials, then a read with them | wrong | wrong | can be wrong | can be wrong |

No cookie can mend the last row, since the browser drops that response's token. Every such response would have to wait for every copy. The promise is made for each token, so such a request is another client.

## What the prototype had, and this has not

- **Every session read linearizable.** `TestASessionCoversWhatItsBrowserSawWithoutCookies` passed, but no read was near any longer, which is what the level is for.
- **A floor at each gateway,** raised by every write that came without cookies. It made the last row right at one gateway and not across two. It also let any stranger's write make every browser wait for the copy, or be refused at a site that is cut off.
- **A redirect from HTTP to HTTPS.** A node behind a proxy cannot tell whether that proxy has HTTPS at all. None is needed: a token that is set over HTTP is sent over HTTPS too. Only the stream's marker has a fixed name, which HTTP could not
  replace once it was `Secure`, so each scheme now has its own.
- **Turning away all that might be a browser.** That would have refused webhooks and monitors whose `User-Agent` begins with `Mozilla/`. They are served, linearizably.

## Left as a limit

A stream that stays open while the cookies are cleared loses its marker. So [a new jar gets no proof while the service has any stream open](bugs/cleared-cookies-lost-a-streams-mark.md), though one user's WebSocket then keeps every new visitor from the copies.

A site that is cut off refuses a browser's session read that has no proof: `TestASiteThatIsCutOffAnswersABrowsersSessionRead` is an expected failure. We tried taking such cookies at their word, and a browser that had seen version 17 was shown 15.

## Tests

`TestRealBrowsersReadNearbyAndMissNothing` runs Chromium 156 and Firefox 153, at `.localhost` over HTTP and behind a proxy that ends TLS. In the prototype, Chromium with over 180 cookies once evicted a token and kept the proof.
`Priority=High` on tokens mended that. Firefox ignores the attribute. It passes the test's flood of cookies, but the prototype's case, which takes a minute, was not run in it. Safari was not tried.
