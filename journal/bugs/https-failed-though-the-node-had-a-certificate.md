# HTTPS failed though the node had a valid certificate

**How it showed.** With the catalog down, a node refused handshakes for a host whose certificate another node had renewed.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** It had the expired one in memory, and certmagic takes a lock in the catalog before it looks for a newer.

**Fix.** If a handshake fails without the catalog, the node forgets the certificate in memory and loads the one in its mirror.

**Cost.** None.

**Tests.** `TestANodeShowsTheCertificateThatAnotherRenewed`.
