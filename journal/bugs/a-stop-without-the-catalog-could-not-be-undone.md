# A stop without the catalog could not be undone

**How it showed.** With the catalog down, `driftwell stop` succeeded, and `driftwell start` failed after 54 s. Gateways that had been told of the stop went on serving cached responses.

**Found by.** An independent trial on a cluster of processes.

**Cause.** A primary brought the catalog up to date before it began any release. That takes no write for the first release that keeps its code, but the second has to record the first.
And the primary said `stopped` before it compared releases, so no gateway learnt of the new one from it.

**Fix.** A release that keeps its code does not wait for the catalog, since it claims no host and no image. The primary tells an outdated gateway of the release first.

**Test.** `TestAServiceThatIsStoppedWithoutTheCatalogCanBeStartedWithoutIt`.
