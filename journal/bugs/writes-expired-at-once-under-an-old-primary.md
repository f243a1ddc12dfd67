# Queued writes expired at once under a primary of the previous release

**How it showed.** A deploy gave a route its first queue, under load. Six of 127 writes that got 202 were listed as expired
within seconds.

**Found by.** A trial on real processes, with one upgraded gateway.

**Cause.** Such a primary tells its stamps only to the catalog, and does so after the release. The gateway took the record's zero for a stamp.

**Fix.** Zero is a stamp only in a service's first release. Without a stamp, a write goes straight to the primary.
My first fix looked only at the record, and four of 124 writes still expired: a gateway hears of a release from the primary, before the catalog does.

**What remains.** The catalog's stamp is also out of date if a queue is removed and added again, or the old primary cannot reach the catalog.

**Test.** `TestNoWriteIsStampedBeforeAPrimaryOfThePreviousReleaseHasPublishedItsAge`.
