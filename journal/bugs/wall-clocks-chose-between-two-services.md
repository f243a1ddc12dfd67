# Wall clocks chose between two services of one name

**How it showed.** After the catalog had lost a record, a routine deploy founded an empty service, which displaced the real one and answered in its place.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Of two unrelated records the higher incarnation won, and that is the time of the deploy.

**Fix.** Two ready records of which neither is known to follow the other are merged into one that lists both (`Service.with`). Any mirror writes that back. Both services stop and keep their files,
until `recover --from` chooses.

**Cost.** The name answers 503 until then, even if one of the two is only a memory in an old mirror. Two more fields in the record. A node of 5eba9b2 ignores them, and goes on with the later service.

**Tests.** `TestANameThatIsDeployedTwiceWaitsForAnOperator`, `TestANameThatIsUsedAgainAfterALossIsAnotherService`, `TestAMirrorThatMissedManyDeploysContestsNothing`.

**Review.** An independent review looked, by reading, for a false contest after deletions, abandoned deploys and recoveries, with old mirrors. It found none beyond the cost above.
