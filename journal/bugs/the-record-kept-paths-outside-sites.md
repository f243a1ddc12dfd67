# A gateway outside `sites` kept parts of clients' paths

**How it showed.** With `key: path /patients/{key}/`, a gateway outside the spec's `sites` had `rooms/ada-lovelace` on its disk. A site that a deploy had given up kept its routes for seven days.

**Found by.** Two independent tests at 168e7f81.

**Cause.** The record left out the path there, but not the instance's name. It erased entries only when their service was deleted.

**Fix.** Outside `sites` it records the service's name alone. Once the catalog shows that a node is outside them, the node erases the files that have a path or a key, those of 0.5.0 too.

**What is left.** The deploy does not wait for that, which takes some seconds. Within `sites`, a deleted instance's key stays until its entries expire.

**Cost.** `requests NAME/KEY` does not show what gateways outside `sites` have served. `requests NAME` does.

**Test.** `TestPathsAndKeysAreErasedOnceTheSitesExcludeTheNode` and `TestANodeOutsideTheSitesKeepsNoSeedAndNoKey`.
