# A restored catalog kept a host that had been given up

**How it showed.** After a restore of the catalog, nobody could claim a host that a service had given up since the backup, even once that service was deleted.

**Found by.** An independent test of the catalog at 60fc4d91.

**Cause.** A leader published to the sealed catalog before the merge had reached its record. It freed the keys of its mirror's record, and not those of the stored one. Later changes believed the key over all records.

**Fix.** Records decide. A change that meets a key reads its holder's record, and removes the key if that lacks the host, on the condition that neither has changed. That mends catalogs that already have such keys.

**Cost.** One more round trip for a change that loses a race for a host.

**Test.** `TestAHostThatNoRecordHoldsIsFreeWhateverItsKeySays`.
