# Hearsay brought back a service that ee1446f had deleted

**How it showed.** In an upgrade from ee1446f, a node was off while a name was deleted, deployed again, and deleted through an old node. When it returned, every upgraded node listed the first service as ready,
and a deploy of the name failed, since that had no primary. The catalog was healthy. Upgrades from 5eba9b2 were not affected.

**Found by.** A tester of [the fix that brought hearsay](a-service-without-a-leader-was-unknown-after-a-rebuild.md), on real processes.

**Cause.** ee1446f drops a record's ancestors, and a ready record outranks a tombstone that is not known to follow it. Before that fix, only the returning node was misled.

**Fix.** A lower incarnation with the same key is not heard over a tombstone that lists no ancestors, unless that is of an abandoned deploy.

**Cost.** The returning node still lists the service, as it did before, and the others keep asking about it. If the name is deployed again, it can [seem to have been deployed twice](../open.md).

**Test.** `TestHearsayDoesNotOutrankATombstoneThatHasLostItsAncestors`.

**What remains.** An old mirror's record still outranks such a tombstone: `TestAnOldRecordDoesNotOutrankATombstoneThatHasLostItsAncestors`.
A rule that the tombstone follows every counted incarnation with its key passed that test, and broke no other in the package. It was not kept.
A cluster that is restored to before the recovery holds the very same record, of a service that is live, and one machine that was left out would then stop it. A 503 for a deleted name is the lesser harm.
