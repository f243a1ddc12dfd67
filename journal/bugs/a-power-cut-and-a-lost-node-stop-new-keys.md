# After a power cut, one node that stays down stops all new keys (open)

**How it showed.** Five sites lost power, and one that had never held anything stayed down. Existing keys served, and
new ones got 503.

**Found by.** An independent review of the fixes to instances at 35d13c0d.

**Cause.** The directory's members cannot show that their disks have not gone back, and nor can any key's. The silent node
could then have the only trace of a key.

**Fix.** None yet. Opening sooner would let [a used key begin empty](a-used-key-began-empty.md) after snapshots are restored.
A mark in the catalog would be proof only if it came before each new key, which would then need the catalog.

**Tried.** Opening after any mere restart, if at most f sites are silent and no disk is known to be lost. The test below passed, and in
`TestADirectoryOnOldDisksIsNotTakenForIntact` a used key answered empty. The running nodes have the same disks in both cases, so no rule of theirs can pass both.

**Tests.** `TestNewKeysAreMadeAfterAPowerCutThatAnotherNodeDoesNotSurvive`, an expected failure.

**In mid-upgrade** a rolling restart and a failover do the same, since no restart is recorded as lossless before version 4: `TestNewKeysAreMadeAfterARollingRestartAndAFailoverInMidUpgrade`.
With that record written at version 3 too, the test passed. It was not kept. All of that test's nodes run the new program, while the record would also vouch for restarts of members of 0.3.0, which drop it from any configuration that they write.
A wrong record lets a used key begin empty, and a missing one only refuses new keys until the node returns.
