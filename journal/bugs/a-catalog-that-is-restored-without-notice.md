# A catalog that is restored without notice denies a later service (open)

**How it showed.** The catalog's disks were put back while every node that knew of a later service was down. Another node denied that service's name.

**Found by.** The project's own review of [the sealed catalog](../sealed-catalog.md).

**Cause.** The disks that can be reached are just as they would be after a mere restart.

**Tried.** A member that starts with data sealed the catalog. The test below then passed, once all of its nodes were started after its snapshot to lift that seal.
But `TestRestartsAndChangesSealNothing` failed: with one node down, a restart of the catalog stopped every deploy. A rolling upgrade makes such restarts, so it was not kept.

**Test.** `TestACatalogThatIsRestoredWithoutNoticeDeniesNoLaterService`, an expected failure.
