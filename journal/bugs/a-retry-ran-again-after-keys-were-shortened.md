# A queued retry ran again after keys were shortened

**How it showed.** By reading, and then in a test. A write ran, and its retry was queued 23 hours later, within `idempotency.keys`. While that waited, a deploy shortened the keys to an hour. The retry ran.

**Found by.** Not recorded.

**Cause.** When the ledger forgot a table, it worked out until when retries of its keys could have been accepted by the spec of that moment.

**Fix.** Each closed table records that age, by the longest time that has been in force for it. A new primary cuts it back to its own start, since later retries are promised only what its spec says.
The table is kept for a queued write's lifetime beyond that, and a retry that comes later still expires.

**Cost.** A service with a queued route that shortens its keys gets the room back after half of the new time, and not at once. The age is in a field that such tables did not use, so the format is the same.
A primary of 5eba9b2 neither keeps it nor goes by it.

**Tests.** `TestARetryThatWaitsWhileKeysAreShortenedDoesNotRunAgain`, and `TestAForgottenKeyIsNeverCovered`, whose deploys now change the keys too.

**Review.** An independent review read how 5eba9b2 and ee1446f use that field, which is only in tables of gateways' keys, and read failovers between a table's closing and the next cut. It found no way to run a write twice.
