# A browser that wrote over HTTPS missed that write over HTTP

**How it showed.** Chromium visited a service over HTTP, wrote over HTTPS, and loaded an `eventual` page over HTTP. That page's read at `session` lacked the write, three times in three.

**Found by.** A tester of [the fix that brought `Driftwell-Session.whole`](a-browsers-first-requests-overlapped.md), on real processes.

**Cause.** The write replaced the token's cookie with a `Secure` one, so HTTP was sent only `whole`. The weak read set an older token beside that, which then passed for the whole session.

**Fix.** If `whole` comes without a token, an answer that may cover too little expires it.

**Cost.** One more linearizable read for such a browser.

**Test.** `TestAWeakReadOverHTTPDoesNotReplaceASecureCookie`.

**Later.** A wider fix replaced this one: [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).
