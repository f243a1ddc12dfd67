# A deploy succeeded while its new host led nowhere

**How it showed.** A deploy added a host, and the primary lost the catalog just after it had reserved that. The deploy exited 0, and every gateway answered 503 for the host until the primary reached the catalog again.
5eba9b2 answered 200.

**Found by.** A tester of [the fix by which a reserved host leads nowhere](a-leader-forgot-the-deploys-that-it-had-missed.md), on real processes.

**Cause.** A deploy waits five seconds for the catalog to record its release, and then went on without. That did no harm while a reserved host was served.

**Fix.** A deploy or a rollback whose release has a host that the catalog's record lacks now exits 4, and says that the release is serving, but not yet at that host. It first tries each node in turn.

**Cost.** The host is still refused until the primary reaches the catalog. No format changes.

**Test.** `TestADeployDoesNotSucceedWhileItsNewHostLeadsNowhere`. Two tests of rollbacks now publish the release that adds their host, as a primary would.
