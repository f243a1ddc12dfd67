# A member that missed a rebuild split the catalog

**How it showed.** The catalog was rebuilt while one member was off. When that returned, nodes that reached it saw the old records, and a deploy there founded an empty service in place of the real one.
The documented rebuild also hung once two members had been replaced, since each waited to enter a catalog that did not exist.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Every founding used one token, and so had one cluster ID. Raft then took two unrelated logs for one. `--enter-through` ruled out founding.

**Fix.** Members without data agree on a random token before etcd starts (`control/etcd/generation.go`), and join a running catalog instead if they find one. A member without a leader
that finds most members in another generation sets its data aside and joins them.

**Cost.** A founding waits up to 2 s for all members, and needs most of them on this version. A member without data no longer listens for nodes until it has a catalog.

**Tests.** `TestAMemberThatMissedTheCatalogsRebuildMisleadsNoNode`, `TestEachRebuildIsAGenerationOfItsOwn`, `TestACatalogIsRebuiltAfterItsMembersWereReplaced`.

**Review.** An independent review founded 60 catalogs of three and five members, with staggered starts and restarts, and all formed. It upgraded members on 5eba9b2's data (`TestAnUpgradeKeepsTheCatalogsData`).
It found that two founders of five kept each other waiting for a third that had gone, while two others waited for them. A founder now begins again unless most members follow (`TestFoundersWhoAreTooFewBeginAgain`).

**Partitions.** An independent review cut and healed the links between three members at random, for 25 s from their start, while clients wrote at each. In 24 foundings, and 12 rebuilds that the third member joined late with its old data,
no acknowledged write was lost, and one generation served within 4 s of the last healing. In 12 more the old member was running from the start, against the guide, and the empty ones refused to start. The trial is not in the suite.
