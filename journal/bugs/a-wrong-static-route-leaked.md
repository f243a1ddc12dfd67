# A wrong static route gave private files to strangers

**How it showed.** A stranger got a user's upload, whose path was under a `static` prefix.

**Found by.** An independent test of `check` at 60fc4d91.

**Cause.** The user's response was kept for everybody.

**Fix.** Only a response to a request without credentials is kept. [The gateway makes that request itself](../cached-responses.md) if it must.

**Tests.** `TestAStaticFileIsKeptOnlyIfTheAppGivesItToAStranger`, `TestEveryHitIsAResponseThatACopyCouldHaveGivenItsClient`.

**Cost.** One more read for each file at each gateway. A file behind a login is never cached, and the app sees a stranger ask for it every ten minutes while it is in use.
