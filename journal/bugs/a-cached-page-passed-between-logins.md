# A cached page passed between logins

**How it showed.** One user's page went to another and to a stranger, if it had `s-maxage`, or if the login was in a header such as `Sec-Token`.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** `s-maxage` counted as `public`, as RFC 9111 allows. Every `Sec-` header counted as a browser's own.

**Fix.** Only `public` shares, and not inside another directive's quotes. The browsers' headers are listed by name. `CDN-Cache-Control` and `Surrogate-Control` can forbid too.

**Tests.** `TestWhichResponsesAreServedAgain`, `TestEveryHitIsAResponseThatACopyCouldHaveGivenItsClient`.

**Cost.** A header that browsers add in future turns the cache off outside static routes, until it is listed.
