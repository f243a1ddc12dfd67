# A service's name took another tenant's domain

**How it showed.** With `acme.localhost` reserved for one tenant, another deployed a service named `acme`, served that host, and could set cookies for those under it.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Only `hosts` was checked against the reserved domains, and not `NAME.DOMAIN`.

**Fix.** The name is checked too. A service that has it already keeps it.

**Cost.** None.

**Test.** `TestAServicesNameCannotTakeAReservedDomain`.

**Review.** An independent review read the fix for races and for other ways round it, ran its test, and found nothing.
