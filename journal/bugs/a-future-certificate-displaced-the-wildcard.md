# A certificate that was not yet valid displaced the wildcard

**How it showed.** An operator added a wildcard that began the next day. All 40 handshakes got it, in place of ACME's current one.

**Found by.** An independent test of HTTPS at 60fc4d91.

**Cause.** The choice looked for a current certificate of that very host, and not for the domain's.

**Fix.** It looks for the wildcard first, and then orders nothing.

**Tests.** `TestAnOwnCertificateThatIsNotYetValidDoesNotDisplaceTheWildcard`.

**Cost.** None.
