# A service that was restored in mid-upgrade forgot its source

**How it showed.** In a review. A client that retried with the key which a 504 had named could have its write run twice at the restored service, and the source's tokens counted as forged.

**Cause.** An older node dropped the sources from the service's record at its first change. The source's keys then counted as [another service's](a-key-from-another-service-never-ran.md).

**Fix.** A mirror keeps a service's sources, and writes them back to a record that lacks them, under the same revision.

**Cost.** One more write to the catalog for each change by an older node. A restore that an older node carries out still records no sources.

**Test.** `TestARestoredServiceKeepsItsSourcesThoughAnOlderNodeDropsThem`.

**Review.** An independent review read it and found nothing. A mirror writes only to a stored record that lacks sources, so it cannot loop, and never to a tombstone or a missing record, so it revives nothing.
