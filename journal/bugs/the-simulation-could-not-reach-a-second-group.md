# The simulation could not reach a second group

**How it showed.** Its seeds passed while restored machines could take a service, and while one lost site and one clean restart could stop it.

**Found by.** A reviewer of 5eba9b2, before the fixes began.

**Cause.** It healed everything before it demanded progress. It never restored the catalog, shortened a list of nodes, failed a single read or recovered a service, and it excused a member that gave way.

**Fix.** Four new kinds of run, and a member that stops for a fork fails any run that has one history.

- `Restores` puts the catalog back or empties it, and shortens lists of nodes. Former members may go on only if the catalog has gone back and most nodes know no better.
- `Forks` runs one seed twice up to a moment, lets one world move on and cuts the other's power, and then puts the two together. Both must stop and keep their entries.
  A new incarnation then goes on from either. That is a model of `recover`, whose own code is tested in `test/inprocess`.
- `LosesForGood` demands writes while f members stay lost, also after a clean restart with a late network.
- `FailsReads` fails single reads.

**Cost.** CI runs 15 new seeds of each kind, and `make soak` 10,000.

**Review.** An independent review ran about 12,000 new seeds, and [one failed](a-forgiven-node-still-counted-as-crashing.md). It also traced the seed for which `addsToLoss` holds the random operator back. That operator took away a third vote of five with none in its place, which the real mover never does.

**Tests.** `TestASecondGroupNeedsTheCatalogAndMostNodesRestored`, `TestTwoGroupsBothStopAndKeepTheirCopies`, `TestGroupGoesOnWhileMembersAreLostForGood`, `TestServiceKeepsItsPromisesWhileReadsFail`, `TestPlantedBugsAreFound`.
