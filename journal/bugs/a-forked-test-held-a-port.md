# A forked test held a port

**How it showed.** `TestStrippedRecordsThatReachARebuiltCatalogFirstGetTheirFieldsBack` failed once in a full run: a member of the catalog that had just been stopped found its own port taken.

**Found by.** `make test`, on a busy machine.

**Cause.** It is likely, and was not reproduced. The member closes its listener before it returns, and its address is drawn at random. But four tests of that package are known bugs, which run in a child process.
Between its fork and its exec, such a child has a copy of every descriptor, and so keeps a closed listener open. A real member shares its process with nothing that forks.

**Fix.** `controltest` starts a member again if its port is taken, for up to five seconds.
