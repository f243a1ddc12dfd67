# A wrong clock stopped HTTPS at its node

**How it showed.** At a node whose clock was 200 days ahead, every handshake for a host with an ACME certificate hung for a minute and a half, and failed. One whose clock was behind went on showing an old certificate after another node had renewed it.

**Found by.** Not recorded.

**Cause.** certmagic judges by the wall clock whether to show a certificate, to renew it, or to look for a later one.

**Fix.** A node shows the latest that is stored (`certs/ordered.go`). Once it has stored one, it orders no other for that host for a 45th of its life, by the monotonic clock.
A handshake still waits for an order if the stored one seems to have expired.

**Cost.** A goroutine for each handshake, and a second parsed copy of each certificate.

**Tests.** `TestANodeWhoseClockIsAheadDoesNotOrderACertificateForEveryHandshake`, `TestANodeShowsARenewedCertificateThoughItsOwnSeemsYoung`.

**Review.** An independent review read it for a pair that is half written, a catalog that is down, and the authority's rate limits, and found no fault.
