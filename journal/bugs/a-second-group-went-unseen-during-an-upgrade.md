# A second group went unseen during an upgrade

**How it showed.** Machines were restored to a moment at which some node still ran 5eba9b2. They formed a second group, which passed for the present one's past or future.

**Cause.** 5eba9b2 cannot read a configuration that lists a restart, so none is listed until every node is upgraded.

**Fix, in part.**

- Until then, a group that has restarted as a whole needs the answers of *all* nodes. So upgraded voters form a second group only if every node that they know is restored or emptied, and the present group is on nodes that joined later.
- Two configurations that give one member ID to two runs, or bring back an ID that was retired, are a fork whatever their restarts say. That needs no new form, and never picks a winner.
- A group that goes on from its disks raises its term to the next multiple of 2^20, and commits its configuration again before it serves. 5eba9b2 carries both on. It then cannot pass for the past of a group that has only held elections.

**What cannot be fixed.** If the restored voters run 5eba9b2, no new code has a say. Otherwise what is left looks, to each process, like a power cut during the upgrade, or with f = 0 like the upgrade itself. So it must serve,
and in a form that a node of 5eba9b2 can join and lead. Two ways to mark the restart fall short:

- *A side record, or a field that 5eba9b2 ignores.* Its decoder refuses extra bytes in a configuration, and as leader it writes the next one from the fields that it knows. A mark beside the log ends with the members that hold it.
  A history that has lost its mark looks like one that never had it. To stop for that would stop sound services at every failover to an old node.
  It was not built. It would still expose the forks in which both sides keep their marks, so this is no proof that those must stay hidden.
- *A number that it carries on,* such as the term or the next member ID. The term was built, as above. One number can tell of the last restart, and so a restart of the present group hides the second group's. A present group of 5eba9b2 would give way regardless.

**Cost.** During an upgrade, one node that is down holds up every restart of a whole group, until it is back or revoked. `status` names it, and `node revoke`. Such a restart costs one more commit, and terms get large.

**Tests.** `TestAWholeGroupWaitsForAllNodesDuringAnUpgrade`, `TestTwoHistoriesWithOtherMembersBothStopDuringAnUpgrade`. `TestASecondGroupThatFormsDuringAnUpgradeIsSeenToBeOne`.
`TestASecondGroupIsSeenThoughBothRestartDuringAnUpgrade` shows what is left, as an expected failure.

**Review.** An independent review added the term's mark. It read every change of members for a false contradiction, and found none, since only committed configurations are compared.
It stranded a service with f = 0 behind a dead node, and `status` sent the operator to `recover`, which old nodes refuse. It now names the way that works (`TestMidUpgradeALoneMemberSaysHowToGoOnWithoutADeadNode`).
The wait stays, because the bug that it prevents loses writes in silence.

**Review.** An independent review read the jump of the term for overflow. Terms are 64 bits in the log and in messages, and nothing narrows or packs them.
