# A recovery archived a service that had `archive: none`

**How it showed.** The backup's node was stopped. A deploy set `archive: none`, and `archive erase` emptied the store. The other two
nodes were wiped, and all three started. `recover` then uploaded the service again, within seconds. Its plan said that release 2 would
be undone, but not that the data would go to the store. A restore keeps that safeguard.

**Found by.** An independent test of the operator's tools at 6258d9af.

**Cause.** `History.Recover` keeps `private`, `sites` and a stop from the lost release, but not `archive`.

**Fix.** A recovery keeps the last `archive` whole, so it brings back no shorter `keep` and no former store either. If the copy lacks
the secrets of the last store, they must be given again. An older node's copy is refused, as it is for `sites`.

**Test.** `TestARecoveryKeepsTheLastArchive`.
