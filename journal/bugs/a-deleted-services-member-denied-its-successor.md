# A deleted service's member denied its successor

**How it showed.** A backup was cut off during a `delete`, after its group had committed the end and before the catalog had. The name was restored, and that node answered 404 for it for as long as the cut lasted. That breaks P28.

**Found by.** A tester of the operator's tools, in a storm on real processes.

**Cause.** The gateway took its member's word that the service was deleted for word that no service had the host.

**Fix.** It answers 404 only if a fresh look at the catalog says so, as for any other host, and otherwise 503.

**Cost.** While a deletion has reached the group and not the catalog, clients get 503 and not 404.

**Test.** `TestAMembersWordOfADeletionDoesNotDenyTheHost`.
