# A restarted primary replaced no voter

**How it showed.** Without the catalog, a primary that had restarted or joined since the last record took no vote away, and `status` did not say what the move was waiting for.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** It must know which voters have voted ever since that record, and the history of votes was kept in memory only.

**Fix.** The configuration says since when each node has voted. `status` warns while a primary without the catalog has a voter too many and can spare none that the catalog lists.

**Cost.** A few bytes for each member, in a new form of configuration that is written only once all nodes are upgraded.

**Tests.** `TestALeaderThatHasRestartedSinceTheRecordReplacesAVoter`, `TestALeaderWithAnOldMirrorKeepsTheVotersThatTheCatalogLists`.
