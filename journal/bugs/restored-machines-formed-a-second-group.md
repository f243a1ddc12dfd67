# Restored machines formed a second group

**How it showed.** A service had left three machines. They were restored from old disks, out of the catalog's reach, and served. After a few power losses they even displaced the present group.

**Found by.** Reviews before 5eba9b2, and [an attack on second groups](../independent-check.md#an-attack-on-second-groups). The black-box check showed it at 5eba9b2, in `former-catalog` and `former-usurp`.

**Cause.** A group that had restarted went on with the word of the catalog *or* of every node that it knew, and that list was on the restored disks.
Rosters of member IDs then guessed which group was the real one. The guess also dropped some copies, and raised false alarms.

**Fix.** Three rules, and no guess.

1. A group that has restarted as a whole needs the catalog, its voters and most nodes (`consensus/group/inquiry.go`). A sound catalog refuses former members by its record, and
   most nodes expose one that has gone back. One that has lost the record counts as an answer, so services return by themselves after a rebuild.
2. Members that go on from their disks commit a restart before anything else (`fork.go`, package `lineage`). Two histories then never precede each other. Both stop, and keep what they have.
3. Only an operator chooses, with `recover --from`.

**What cannot be fixed.** Restore a quorum of the catalog, the old voters and most nodes to one moment, and cut them off. Each process has the same disk and gets the same messages as after a power cut
at that moment, from which the others have not returned. That case must serve, so this one does. Nor can the right group be picked afterwards: let the restored group move on too, and the two histories
are mirror images that differ only in wall-clock time (I9).
The same holds if a quorum is restored with its memory. It is then the very group that it was, cut off from the rest, and that must serve (P51). Only the hypervisor knows better, and [is now heeded](a-machine-was-restored-with-its-memory.md).

**Cost.** A whole group, and so every restart with f = 0, waits while the catalog or half of the nodes are out of reach. If the catalog or all nodes have restarted too, it waits a further 8 s.
A leader commits one more entry before it serves, and writes to the catalog, if it has taken its old ID back and no restart has been committed since. That adds up to two round trips to that election,
which after a rolling restart may be a later failover. A configuration that lists restarts has a new form, which is written only once all nodes are upgraded.

**Review.** An independent review looked for ways to serve without a restart, and found none beyond [an upgrade](a-second-group-went-unseen-during-an-upgrade.md). It fixed three things.

- [A false fork](an-older-nodes-mirror-looked-like-a-fork.md).
- A second group that had restarted 32 times displaced a working one. A member with a leader now stands still for up to 3 s before it gives way to a configuration that far ahead. If a quorum confirms the leader
  in that time, there are two histories and both stop. That takes one new message (`TestASecondGroupThatKeepsRestartingDoesNotDisplaceThePresentOne`, `TestAGroupThatStillHasItsQuorumIsNobodysPast`).
- A member took entries from a leader that its configuration lacked, before the ping that would have shown the fork. It now waits for that ping, which can cost a lagging member a round trip (`TestAMemberHeedsNoLeaderThatItsConfigurationLacks`).

**Tests.** `TestFormerMembersAcknowledgeNothingWithoutTheCatalog`, `TestASecondGroupDoesNotDisplaceThePresentOne`, `TestRestoredMachinesDoNotTakeTheServiceFromThePresentGroup`,
`TestAWholeGroupRestartsWithTheCatalogAndMostNodes`, `TestTwoGroupsBothStopAndKeepTheirWrites`, `TestTwoGroupsBothStopUntilAnOperatorChooses`, `TestACopyThatIsTooOldToPlaceIsSetAside`, `TestMachinesAreRestoredAsTheGuideSays`.
`TestRestoringTheCatalogAndMostMachinesStartsNoSecondHistory` shows what cannot be prevented, as an expected failure.

**A test that was wrong.** In seed 685810779909 the simulation blamed the fork for a copy that a returning member had begun to replace before the groups met, because its own group's log no longer reached it, so the test now excuses such a member and demands more than f other copies.
An independent review agreed, but found that the excuse also hid a planted loss at the fork in two of the six seeds that had caught it, so it now holds only if the fetch began before the member knew of the fork and with its log beyond its copy, which catches all six again.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestRestoringTheCatalogAndMostMachinesStartsASecondHistoryAndBothStop`.
