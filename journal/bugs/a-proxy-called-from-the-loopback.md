# A Compose file's proxy called the app from its loopback

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a stranger got a page that the app keeps for its own machine.

**Cause:** the containers' names resolved to 127.0.0.1.

**Fix:** in a service with sidecars and `aliases` they resolve to `eth0`. That covers every converted file, whose servers already listen there. Doing so for all would stop, in mid-upgrade, running services whose database listens only on the loopback.

So for other specs the release records it, as `names_at_eth0`, from cluster version 4. A database's name stays on the loopback, since PostgreSQL and Redis are often installed to let in nothing else.

**What failed:** rewriting each packet's address with nf_tables would have reached servers on the loopback too. Linux 7.3 refused the rules with `EPERM`, probably because a user namespace owns the container's network.

**Cost:** a server that listens only on the loopback must be called as `127.0.0.1`. An older release without aliases keeps the bug until it is deployed again.

**Tests:** `TestACallByNameDoesNotComeFromTheLoopback`, `TestWithoutAliasesACallByNameDoesNotComeFromTheLoopback`, `TestDirectoriesAndNamesAtEth0WaitForTheUpgrade`. `TestAnOlderReleasesNamesLeaveTheLoopbackAtTheUpgrade` is expected to fail.
