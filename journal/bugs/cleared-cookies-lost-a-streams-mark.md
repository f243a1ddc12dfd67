# Cleared cookies let a read show less than a stream had

**How it showed.** A page kept its stream while its cookies were cleared. Its session reads then went to a copy that lagged behind the stream.

**Found by.** A review of the defaults and known issues, and then an independent test at 60fc4d91, on real processes.

**Cause.** The stream's mark was in a cookie, and the new jar was proved without it.

**Fix.** A jar gets its first proof only from a primary that has no stream open.

**Tests.** `TestANewJarIsNotProvedWhileAStreamIsOpen`.

**Cost.** While a service has any stream or TCP connection open, new browsers' session reads are linearizable. Browsers that have had a proof are not affected.
