# A handshake waited for an order that it did not need

**How it showed.** A quiet site had last served a host with a certificate that had since expired, and its mirror held the renewed one. With the catalog just stopped, a handshake there took 12 s.
With the authority out of reach and the renewed one in its last third, handshakes hung for 90 s and failed. That breaks P51 and P53.

**Found by.** A tester of clients and connectors, on real processes with stepped clocks.

**Cause.** A handshake waited for certmagic, which takes a lock and orders before it returns anything if the certificate in its own memory has expired.
[The earlier fix](https-failed-though-the-node-had-a-certificate.md) covered only a catalog that was known to be down.

**Fix.** If the mirror has a current certificate, that is shown at once, and certmagic is asked in the background.

**Cost.** None.

**Test.** `TestAHandshakeWaitsForNoOrderWhileTheNodeHasACurrentCertificate`.
