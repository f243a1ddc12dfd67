# After a rebuild of the catalog, a leader lost its service's host, or forgot one that it had given up

**How it showed.** A node missed some deploys, the catalog's data was lost, and that node then became the primary.

- A host had passed from another service to this one. Every gateway then answered 404 for it, for good, and another tenant could take it.
- The service had gained a host and given it up. A deploy that took that host exited 0, while a cut-off node answered it from the first service.
- If the group had restarted, other nodes went back to the old release until the leader's next write.

**Found by.** A tester who attacked [the earlier fix](a-leader-wrote-back-an-old-record.md), on real processes. The last was left over from that fix.

**Cause.** The leader went from its own old record to the present release in one step. So a host seemed to be claimed for the first time, and was dropped because the old mirror gave it to another service.
Hosts that came and went in between were never seen to go. And the old record was written back with the new voters before its release was brought up to date.

**Fix.** The leader tells the catalog of the deploys in its history. The hosts of those that the record has missed count as held: they are kept if the release has them, and listed as given up if not.
A change of secrets claims nothing, nor does the first release after a recovery. The release is published in the same write as the voters.

**Cost.** No format changes. If a rebuilt catalog has given such a host to another tenant meanwhile, it is refused at all gateways until one gives it up, as it is when the leader has missed nothing.
That left a host which only a failed deploy had, and [one that the history no longer has](a-host-was-forgotten-with-its-release.md).

**A later fix.** The history does not say whether a failed deploy got its hosts, and to list them all would let a tenant hold up the deploys of any host that it had asked for. So a host that a pending release has only reserved
now leads nowhere, and no upgraded node has anything to forget. It gets 503 until the node hears that the release serves, where the old release used to answer it. If the catalog goes down during the deploy, that lasts until it is back.

**An attempt for nodes of 5eba9b2,** which still lead a reserved host to its service. Every record that was written back to a catalog which had lost it listed all hosts as given up. The test of a failed deploy then passed.
But a leader cannot tell that it has missed nothing, so an unrelated host was in doubt after a rebuild in which no node had missed anything. Every tenant's deploys would then fail while any node is down, and that was not kept.
By reading, to do so only in mid-upgrade would narrow that, but not help under a leader of 5eba9b2. The next deploy to reach all nodes would also have to announce every service's record in turn.

**Tests.** `TestALeaderThatMissedThePassingOfAHostKeepsIt`, `TestALeaderThatMissedAHostAltogetherListsItAsGivenUp`, `TestARestartedGroupWithAnOldRecordTakesNoMirrorBack`,
and `TestNoReleaseOfAGroupThatHasGoneBackTakesAnotherServicesHost` for the limits. `TestAHostThatIsOnlyReservedLeadsNowhere` is for the later fix. `TestALeaderThatMissedAFailedDeployListsItsHostAsGivenUp` is expected to fail.

**Since then.** [The sealed catalog](../sealed-catalog.md) gives no host away until every node has answered. The expected failure
concerned only nodes that can no longer join a cluster, and is deleted.
