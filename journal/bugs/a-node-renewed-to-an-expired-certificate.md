# A node renewed to a certificate that had expired

**How it showed.** A signer whose clock was behind signed expired certificates. The node saved one over its valid one, and could then neither connect nor renew.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Nothing checked the dates of what was granted.

**Fix.** A node keeps its certificate if the new one is not valid now, or is past half its life and would expire sooner.

**Cost.** None.

**Tests.** `TestARenewalNeverLeavesANodeWithAnExpiredCertificate`.
