# The mark of a failed release's writes was lost

**Found by** a review.

**Cause.** The old code [is kept from such writes](../outbound-calls.md#the-old-release-waits) while a later release has the mark. But `recover` gave the old code a later number still, and an instance's history forgot the mark after ten more failures.
If the release that stops the service failed, another was begun, and `start` then changed nothing. A directory, whose own files no release serves, was marked too, and its deploy said that the old release no longer ran.

**Fix.** A recovery stops such a service, or passes the mark on in an instance. So does each later failure. A stop is tried once, `start` always ends the wait, and a directory is not marked.

**Left.** A leader of 0.4.0 ignores the mark, and goes on as it always did.

**Tests.** `TestOnlyItsOwnersWordRunsTheOldCodeOnAFailedReleasesWrites`. The directory's case has none.
