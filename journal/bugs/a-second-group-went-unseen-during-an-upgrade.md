# A second group went unseen during an upgrade

**How it showed.** Machines were restored to a moment at which some node still ran 5eba9b2. They formed a second group, which passed for the present one's past or future.

**Cause.** 5eba9b2 cannot read a configuration that lists a restart, so none is listed until every node is upgraded.

**Fix, in part.**

- Until then, a group that has restarted as a whole needs the answers of *all* nodes. So upgraded voters form a second group only if every node that they know is restored or emptied, and the present group is on nodes that joined later.
- Two configurations that give one member ID to two runs, or bring back an ID that was retired, are a fork whatever their restarts say. That needs no new form, and never picks a winner.

**What cannot be fixed.** If the restored voters run 5eba9b2, no new code has a say. Otherwise what is left looks, to each process, like a power cut during the upgrade, or with f = 0 like the upgrade itself. So it must serve,
and in a form that a node of 5eba9b2 can join and lead. Other ways to mark the restart were worked through, and not built:

- *A side record, or a field that 5eba9b2 ignores.* Its decoder refuses extra bytes in a configuration, and as leader it writes the next one from the fields that it knows. A mark beside the log ends with the members that hold it.
  A history that has lost its mark looks like one that never had it. To stop for that would stop sound services at every failover to an old node.
- *A number that it carries on,* such as the term or the next member ID. One number can tell of the last restart, and so the second one hides the first. A present group of 5eba9b2 would give way regardless.

**Cost.** During an upgrade, one node that is down holds up every restart of a whole group, until it is back or revoked. `status` names it.

**Tests.** `TestAWholeGroupWaitsForAllNodesDuringAnUpgrade`, `TestTwoHistoriesWithOtherMembersBothStopDuringAnUpgrade`. `TestASecondGroupThatFormsDuringAnUpgradeIsSeenToBeOne` shows what is left, as an expected failure.
