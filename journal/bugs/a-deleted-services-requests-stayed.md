# A deleted service's requests stayed on record

**How it showed.** In the scenario `request-record` (seed 767585), a tenant deleted a service and at once deployed another of that name. Four of five nodes still had the first one's entries 200 s later,
and would have shown them as the second's for a week. No other tenant could see them, since a name stays with its tenant.

**Found by.** The black-box check, in a scenario by somebody who wrote none of the product.

**Cause.** The record was kept by tenant and name, and a node erased it only if it looked while that name had a tombstone. A node that was away never saw one, and the others look only every few seconds.

**Fix.** The record's owner also has `DeployedAs`, which a recovery and a restore in place keep. A node erases what belongs to an earlier one, and no query matches that meanwhile.
The gateway passes it on with each request, so a cut-off node files the old service's requests under the old service. No release has written the earlier form.

**Tests.** `TestANodeThatMissesADeletionErasesItsRecordThoughTheNameIsUsedAgain`, which fails without the fix, and the scenario. `TestAnInstancesRequestsAreInItsServicesRecord` holds that an instance goes by its service's number.
