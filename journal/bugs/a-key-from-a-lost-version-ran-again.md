# A gateway's key could run again after its service's members were restored

**How it showed.** In a test of the primary. After a restore of all members, gateways and session tokens still have versions that were lost, and a write without a key is given one that names such a version.
Once the ledger had forgotten that key, a client's retry with it ran again, and did not get `in-doubt`.

**Found by.** A review, which looked for siblings of [the ledger's lost age](a-restored-ledger-was-younger-than-its-dates.md).

**Cause.** The ledger calls a key stale if it was made before the last version whose keys it has forgotten. That takes each key to be recorded after the version at which it was made.

**Fix.** A confirmed primary refuses an unknown key whose version it does not have. The gateway takes the primary's version in place of its own, and makes a new key if no attempt with the old one can still run.

**Cost.** After such a restore, each gateway's first write without a key takes another round trip. So does each from a session that is still ahead of the group.
A write that was under way across the restore with a gateway's key gets 504, where it used to run. [Its retries get 503](a-key-that-was-ahead-was-called-in-doubt.md) until the group has reached that key's version. It then runs, once.
Nothing is refused until every node has been upgraded, since an older gateway would never make a better key.

**Tests.** `TestAKeyFromALostVersionDoesNotRunTwice`, `TestAGatewayMakesKeysByTheVersionThatItsGroupHasGoneBackTo` and `TestOutcomes`.
