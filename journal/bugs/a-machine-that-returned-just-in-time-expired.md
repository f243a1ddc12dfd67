# A machine that returned just in time expired

**How it showed.** A machine that started with under ten minutes left on its certificate did not ask for a renewal until that had expired, and then needed an operator. One that had expired took up to ten minutes to use the operator's new one.

**Found by.** Not recorded.

**Cause.** The certificate was looked at by the length of its whole life.

**Fix.** It is looked at by what is left of it, and every ten seconds once it has expired.

**What remains.** A machine that is away for longer than its certificate lasts needs an operator, by design. While the catalog is down no invitation works, and [credentials that are issued by hand do](../../docs/operating.md#adding-a-node).

**Cost.** A machine that has expired warns every ten seconds.

**Tests.** `TestAMachineThatReturnsJustInTimeRenews`, `TestARunningMachineWhoseCertificateHasExpiredSoonTakesANewOne`. `TestANodeThatHasExpiredReturnsWithoutTheCatalogOnceItIsIssuedCredentials` passed already.

**Review.** An independent review read the intervals, which stay bounded as the end nears, and found nothing.
