# A test of the catalog's date trusted its random load

**How it showed.** `TestTheCatalogFollowsTheLedgersAgeOnlyIfARouteHasAQueue/forgetting_in_a_step` failed once in CI, and about
once in 40 runs with `-race`: "the catalog has the age 659ms after 8s".

**Found by.** CI, in a clean clone.

**Cause.** The test was wrong. A trace of each look that the leader takes at its ledger caught the failure twice in 92 runs.
The first look that found anything came 2.5 s after the start. It published the ledger's age, and put the next off for 10 s, which is the
limit on one service's writes to the catalog. A ledger ages only when it records a write. The load made about two a second, at
random, and the published ages of the first five runs were 1.4 to 2.4 s. In the failing runs they were 99 and 767 ms. The test's least age
of 1 s assumed a write late in the first 2.5 s. The race detector had no part in it, since the clock is a fake one.

**What it also showed.** With keys of a second, the catalog's date could be twenty times older than a write's lifetime, and only
the nodes' clocks kept such writes from expiring. Gateways now [ask the primary](../stamps.md), and a stamp's least life is
added to the time for which keys are kept.

**Fix.** The test makes a write every 250 ms, with the same limits. Two new cases make the lull on purpose. They show that the
early age stays for the 10 s, and that the catalog then catches up.
