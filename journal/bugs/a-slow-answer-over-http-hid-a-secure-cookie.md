# A slow answer over HTTP hid a write over HTTPS

**How it showed.** A page in Chromium had a read under way over HTTP, while another tab wrote over HTTPS. The page's next read at `session` lacked the write, three times in three.

**Found by.** A tester of [the fix for the same without the overlap](a-secure-cookie-left-another-behind.md), on real processes.

**Cause.** The slow read had carried a token, so its answer left `Driftwell-Session.whole` alone, and set the old token again beside it. The write's cookie was `Secure`, and not sent.

**Fix.** That cookie's value says whether it was set over HTTP. If so, a request over HTTPS counts as having none, and its answer makes it `Secure` or expires it.

**Cost.** Once a browser has used HTTPS, its session reads over HTTP are linearizable. That was already so if its first visit used HTTPS.

**Test.** `TestASlowAnswerOverHTTPDoesNotReplaceASecureCookie`.

**Later.** A wider fix replaced this one: [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).
