# A write that the app answered with a redirect seemed not to have run

**How it showed.** A client sent a `POST` with a key, and the app saved it and answered 303. `fetch` and `curl -L` follow that by themselves and keep the key. Unless the next page was among the spec's `reads`,
all that the caller saw was 422 `key-reused`, "this one did not run". One that took a new key wrote again, each time. After a 307 or 308, a write with a key could never run.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A key belonged to one method and URL, but clients take a chain of redirects for one request.

**Fix.** If a key's saved answer is a redirect, and a request with that key is what a client would send next, it runs under a record of its own, and so on for 20 hops. Any other request is still a reuse.
A hop is refused as before if the redirect's answer was not saved, if its route is queued, or until every node is upgraded, and the error now says that the first request may have run.

**Review.** A tester broke the first fix. After `302` to the request's own URL, as Rails answers a `PATCH`, a retry with a refreshed token was taken for the next hop, and ran again.
A redirect is now followed only if it was marked, as it was saved, as one that its own request could not be taken to follow. Only `GET` and `HEAD` follow 301, 302 and 303.
The whole chain is forgotten with its first request, so a hop's record can last for `idempotency.answers` less than a key's.

**A redirect that was never followed.** A tester asked, from reading, whether `answer-gone` is wrong for a late retry of a request that got only a 307. It is not: that request reached the app once, as one that got a 400 or a 500 did.
The error promises no effect, and says to read the state. The next hop is refused from then on, so a client that finds nothing done can safely take a new key (`TestARedirectThatWasNeverFollowedCountsAsHavingRun`).

**Cost.** One more record for each hop. A stranger who knows a key can test a guess at its redirect's `Location`, and take that hop.

**Tests.** `TestEachHopOfARedirectRunsOnceUnderTheSameKey`, `TestAChangedRetryIsNotTakenToFollowItsOwnRedirect`, `TestOnlyWhatAClientWouldSendNextFollowsARedirect`.
