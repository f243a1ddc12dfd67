# A first session read over HTTP can hide a weak read over HTTPS (open)

**How it showed.** Chromium had made only `eventual` reads. One tab had another under way over HTTPS, while a second made its first read at `session`, over HTTP and at another gateway.
The second tab's next read lacked a write that the first had been shown (P17), five times in five. With both tabs on HTTP it had it, four times in four.

**Found by.** A tester of [the fix for a browser that already has `Driftwell-Session.whole`](a-slow-answer-over-http-hid-a-secure-cookie.md), on real processes.

**Cause.** The request over HTTPS did not carry that cookie, so its answer leaves it alone. Its later token is `Secure`, so HTTP sends the cookie with the earlier one.
By reading, a write that the app answers is safe, since that makes the cookie `Secure`.

**Not fixed.** No cure has been tried. To expire the cookie would help only if the answer over HTTPS comes last.
To try: let every such answer set a `Secure` cookie of that name whose value says that the session is not whole. An older gateway must not take that for the opposite.

**Test.** `TestAFirstSessionReadOverHTTPDoesNotHideAWeakReadOverHTTPS`, an expected failure.
