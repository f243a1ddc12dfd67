# `status` said redundant while the backup could not reach the witness

**How it showed.** In a test, the link between those two was cut, and `status` still said redundant after 30 s. The loss of the primary would have left no quorum.

**Found by.** A tester, by reading.

**Cause.** `status` counted the members that were working, and did not ask whether they reached each other.

**Fix.** Each voter with a copy must reach every other voter that is up, by its own report. Otherwise the problem names the two. The metric `service_redundant`, which the primary works out alone, does not see such a link.

**Cost.** While the link is broken, `nodes --wait` waits. [First deploys failed too](a-first-deploy-failed-on-a-broken-link.md), until the mover learnt to avoid such a pair.

**Tests.** `TestAServiceIsNotRedundantWhileItsBackupCannotReachItsWitness`.
