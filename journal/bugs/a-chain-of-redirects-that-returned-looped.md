# A chain of redirects that came back to a URL looped for ever

**How it showed.** `curl -L` with an `Idempotency-Key` gave up after 20 redirects, though its write had run. Without the key it got 200 after three.

**Promise.** A client may keep its key through up to 20 redirects between write routes (P211). Each request here differs from the one before it, which is all that [the page](../../docs/reference/http.md#redirects) demands.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.** With no `reads` in the spec:

1. `POST /orders` gives 303 to `/receipt`. That gives 302 to `/render` until the receipt exists. `/render` makes it, and gives 302 to `/receipt`.
2. Run `curl -L -d order -H 'Idempotency-Key: order-17'` on `/orders`.

**Cause.** `Primary.write` in `internal/replica/primary/redirect.go` replays the first hop whose fingerprint matches. So the second `GET /receipt` is taken for a retry of the first, and gets its saved 302.
By reading, a detour that sets a cookie, as a login does, ends in 409 `caller-changed`.

**Why it is hard.** A client that retries the whole chain sends the same request at the same point, so to run it could run a write twice.

**Tried.** A request became a new hop if the chain's last saved redirect led to it. The test below passed. But a client that had lost that redirect and began
its chain again then had its first write run twice, so it was not kept.

**Fix.** The primary works out the request that would follow a redirect. If that matches an earlier hop, it adds the hop's number to the `Location`, and takes it off again for the app.
A client that begins again is replayed the same chain, numbers included.

**Found later.** A redirect to itself lost its number once the client's credentials had changed, and so looped again. Such a redirect now always gets one (`TestNoChangeOfCredentialsRunsAHopOfASelfRedirectTwice`).

**Cost.** A redirect under a client's key costs one more sum of its request. A chain that loops by itself now runs up to 21 times, as it would with no key, and ends in 422.

**By way of a read.** A reader has no ledger, so it cannot number its `Location`. Its gateway now adds the number 0, if the client has sent a key and the target is a write.
A constant alone would loop the second time round. So the primary numbers every hop after a numbered one, and a URL with a number is routed as a write. The rest of such a chain is thus served by the primary.

| Not chosen | Why |
|---|---|
| A random number at the gateway | A client that began again would get another, and run its write twice. |
| Number each redirect from a write to a read | That would change the `Location` of every ordinary `POST` with a key. |
| Have the primary follow such reads itself | At the first response it lacks the cookies that this sets. At a replay it would change a saved response. |

**Tests.** `TestAChainOfRedirectsMayReturnToAURL`, `TestAChainOfRedirectsMayReturnToAURLByWayOfARead`, `TestOnlyAKeyedReadsRedirectToAWriteIsNumbered`.
