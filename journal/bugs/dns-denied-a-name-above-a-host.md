# The name server denied a name above a host

**How it showed.** `eu.apps.example` got NXDOMAIN, so a strict resolver denied the service's `api.eu.apps.example` too.

**Found by.** An independent test of DNS at 60fc4d91.

**Cause.** Only claimed hosts and `ns` counted as names that exist.

**Fix.** A name with a public host below it gets an empty answer. A private service's hosts do not count.

**Tests.** `TestANameAboveAPublicHostExists`, `TestAnswers`.

**Cost.** Each denial scans the claimed hosts. That was not timed.
