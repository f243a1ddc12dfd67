# A move lost a release's image

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After two deploys and a move while the store was down, the first of those releases could not be restored.

**Cause.** Only the member that had led knew that its image was owed.

**Fix.** A leader takes the releases since the last base from the volume's history.

**Test.** `TestANewLeaderStoresTheReleasesThatTheLastDidNot`.

**Cost.** Three requests for each such release after an election.
