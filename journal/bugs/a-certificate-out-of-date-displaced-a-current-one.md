# A certificate that was out of date displaced a current one

**How it showed.** Every handshake for a host failed if an expired certificate for its name lay beside a current wildcard, or if the operator added the next one before it was valid.

**Found by.** A tester of clients, on real processes.

**Cause.** The node kept only the one that lasts longest for each name, and preferred an exact name whatever its dates. One that was not yet valid also displaced a current one from ACME.

**Fix.** It keeps them all, and at each handshake prefers one that is current. If none is, it shows what it did before, because [its clock may be wrong](a-wrong-clock-stopped-https.md).

**Review.** One that was not yet valid still kept a host's first order from being made, and likewise the next once ACME's had expired. Handshakes failed until it became valid.
Such a handshake now begins an order, but does not wait for it. So handshakes still fail for the seconds that the order takes.

**Cost.** A node with a wrong clock, and several certificates for a host, shows the one that is current by that clock, which may be the wrong one.
If its clock is so far behind that the operator's seems not yet valid, it orders one that is not needed.

**Tests.** `TestACurrentCertificateIsShownBeforeOneThatIsExpiredOrNotYetValid`, `TestAnOwnCertificateThatIsNotYetValidDoesNotDisplaceAnOrderedOne`, `TestAnOwnCertificateThatIsNotYetValidDoesNotPreventAnOrder`.
