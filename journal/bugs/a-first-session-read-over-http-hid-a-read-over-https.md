# A first session read over HTTP hid a weak read over HTTPS

**How it showed.** Chromium had made only `eventual` reads. One tab had another under way over HTTPS, while a second made its first read at `session`, over HTTP and at another gateway.
The second tab's next read lacked a write that the first had been shown (P17), five times in five. With both tabs on HTTP it had it, four times in four.

**Found by.** A tester of [the fix for a browser that already has `Driftwell-Session.whole`](a-slow-answer-over-http-hid-a-secure-cookie.md), on real processes.

**Cause.** The request over HTTPS did not carry that cookie, so its answer leaves it alone. Its later token is `Secure`, so HTTP sends the cookie with the earlier one.
By reading, a write that the app answers is safe, since that makes the cookie `Secure`.

**Fix.** That cookie is gone, and [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).

**Test.** `TestAFirstSessionReadOverHTTPDoesNotHideAWeakReadOverHTTPS`.
