# A Compose file's proxy called the app from its loopback

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a stranger got a page that the app keeps for its own machine.

**Cause:** the containers' names resolved to 127.0.0.1.

**Fix:** in a service with sidecars and `aliases` they resolve to `eth0`. That covers every converted file, whose servers already listen there. Doing so for all would stop, in mid-upgrade, running services whose database listens only on the loopback.

So for other specs the release records it, as `names_at_eth0`, from cluster version 4. A database's name stays on the loopback, since PostgreSQL and Redis are often installed to let in nothing else.

**What failed:** rewriting each packet's address with nf_tables would have reached servers on the loopback too. Linux 7.3 refused the rules with `EPERM`, probably because a user namespace owns the container's network.

**Cost:** a server that listens only on the loopback must be called as `127.0.0.1`.

**Older releases.** At first one without aliases kept the bug until it was deployed again, and a rollback brought it back. Now, in the other containers of such a release, a name resolves to a detour: an address that a
NAT rule turns into 127.0.0.1, with `eth0` as the source. So a call reaches every server that it reached before, and does not come from the loopback. That needs no deploy, and begins at the first start on an upgraded node.
Datagrams keep the loopback as their source: with `eth0`, a server's replies were lost (`TestAReplyOverUDPComesBackThroughTheDetour`).

We first wrote the plain fix, which ignores `names_at_eth0` and leads every name to `eth0`. It was dropped: it would stop, in mid-upgrade, exactly the services that had [rolled back](a-rollback-kept-the-new-names.md) because a server listens only on the loopback.
To have `upgrade finish` deploy them again would do the same, since such a server passes its own health check. That was not built.

The detour costs each start of such a release one netfilter transaction, which we did not time. A server that lets in only 127.0.0.1, and is no known database, must be called by that address.
On a kernel without `nft_nat` the node warns, and a server that listens only on the loopback must be too.

**Tests:** `TestACallByNameDoesNotComeFromTheLoopback`, `TestWithoutAliasesACallByNameDoesNotComeFromTheLoopback`, `TestADeployGivesContainersTheirNamesAtEth0`, `TestADetourReachesEveryServerThatTheLoopbackDoesButComesFromEth0`, `TestAnOlderReleasesNamesTakeTheDetourAfterARollbackToo`.
