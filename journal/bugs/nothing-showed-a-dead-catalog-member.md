# Nothing showed a dead member of the catalog

**How it showed.** Two founders got empty disks in turn, with `nodes --wait` between, and the catalog had no quorum.

**Found by.** An independent test at 168e7f81.

**Cause.** `nodes --wait` looked only at nodes and services. A member without data exits, and said so only in its own log.

**Fix.** The member that a node is connected to asks the others, and names those that do not answer as part of its generation. `nodes` warns of them, and `--wait` waits, also while the catalog has no quorum. We first thought of having the node try its own `--catalog` addresses, but those may name a member that was replaced, and changing them takes the very restart that would be waiting. A key with a lease for each member would show a dead one as alive for seconds.

**Cost.** `nodes --wait` no longer returns while the catalog is down. No alert has it yet.

**Test.** `TestAMemberIsAbsentUntilItTakesPartAgain`, `TestNodesWaitsForEveryMemberOfTheCatalog`.

**A fault in the fix.** An independent test found that `nodes --wait` and `cluster create` then waited for ever at a node of 0.5.0, and so in every upgrade. They expected the code `not-found`, and a node answers an unknown route with a bare 404. `TestANodeOfThePreviousReleaseNamesNoAbsentMemberOfTheCatalog` now covers that.
