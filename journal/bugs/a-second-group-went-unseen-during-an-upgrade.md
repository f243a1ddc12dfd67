# A second group went unseen during an upgrade

**How it showed.** Machines were restored to a moment at which some node still ran 5eba9b2. They formed a second group, which passed for the present one's past or future.

**Found by.** Not recorded.

**Cause.** 5eba9b2 cannot read a configuration that lists a restart, so none is listed until every node is upgraded.

**Fix, in part.**

- Until then, a group that has restarted as a whole needs the answers of *all* nodes. So upgraded voters form a second group only if every node that they know is restored or emptied, and the present group is on nodes that joined later.
- Two configurations that give one member ID to two runs, or bring back an ID that was retired, are a fork whatever their restarts say. That needs no new form, and never picks a winner.
- A group that goes on from its disks raises its term to a multiple of 2^20, plus a random part below 2^19, and commits its configuration again before it serves. 5eba9b2 carries both on. It then cannot pass for the past of a group that has only held elections.
- That multiple is at least the clock's second. So the second group's is also above any that the present one took before the restore, and their entries never have the same terms. Any multiple is sound for one history, so a wrong clock harms none.
- If both restart in the same second by their clocks, the random part keeps their terms apart, except about once in 100,000 times. A shared voter then sees that the other log contradicts what it has committed. Nothing is concluded from the part itself.
- A member that is left out by a configuration whose term is more than 64 above its own gives way as below, since such a restart needs the word of every node.
- If the clocks fail to order the two, one can still pass for the other's past. If both have a quorum, those are on different nodes. So a voter with no listed restart no longer believes a configuration that has such a term,
  is not in its log, leaves it out, and has more than f nodes that do not vote in its own. If it has a leader, it stands still for 3 s. A leader that a quorum confirms meanwhile cannot be in anybody's past, so both groups stop.
  Otherwise it sets its log and its copy aside, and erases neither. That needs no new form.

**What cannot be fixed.** If the restored voters run 5eba9b2, no new code has a say. Otherwise what is left looks, to each process, like a power cut during the upgrade, or with f = 0 like the upgrade itself. So it must serve,
and in a form that a node of 5eba9b2 can join and lead. Two ways to mark the restart fall short:

- *A side record, or a field that 5eba9b2 ignores.* Its decoder refuses extra bytes in a configuration, and as leader it writes the next one from the fields that it knows. A mark beside the log ends with the members that hold it.
  A history that has lost its mark looks like one that never had it. To stop for that would stop sound services at every failover to an old node.
  So it could expose only a fork in which no old node has led either side since, and the copies would need the rule above regardless. What it would add is to stop both sides when the one that seems earlier is not running.
  For that it would have to travel in records, inquiries and every message with a configuration, beside what 5eba9b2 reads, for ever. It was not built, and this is no proof that those forks must stay hidden.
- *A random part in the term that names the restart, or a new `Boot` for the leader.* Each voter recovers by itself, and one whose number lost can raise the term later. An old leader would commit under it, and a sound service would stop.
- *A number that it carries on,* such as the term or the next member ID. The term was built, as above. One number can tell only of the last restart, and not of where it began. So a second group whose configuration is further along the log can pass for the present one's future.
  And if its clocks are behind the present group's last restart, that restart hides its own. If it has no leader when they meet, it then gives way. A shared voter that the other's log has been compacted past has its copy replaced. A present group of 5eba9b2 would give way regardless.

**A second group that is down when the two meet** used to give way in silence. The serving side hears only a `hello`, which has no term and no configuration. So a voter without a leader now first sends its own configuration
to the other's voters, if more than f of those are strangers, and stands still for 3 s. That is a message which 5eba9b2 knows. A voter whose committed log has another term at that index has proved a fork, and its node tells all others.
If that news takes longer, the sender sets its copy aside as before, and the other side has stopped all the same. Showing it while a member still has a leader was tried too: the other side then stopped first, and this one gave way before it had the news.

That cannot help once the serving side has compacted that index, and then nothing can without a side record, or the bits below. Take a run in which the second group's restart really was an earlier one of the present group, whose old disks now return.
The returning voters have the same disks in both runs. The serving ones keep only their latest configuration and the terms in their logs, which are the same in both. In that run the service must go on, so it does in this one.

**An attempt that was undone.** Each such restart also set five random bits in the upper half of the next member ID, which 5eba9b2 carries on. No bit was ever cleared, so a configuration that lacked one proved a fork, even after compaction.
The expected failures below then passed. But 5eba9b2 lets the group with the higher IDs win, and a restored group has always restarted, while the present one seldom has. So the bits favoured the wrong group.
A tester who attacked the fix, on real processes, let a present group of 5eba9b2 meet a second group with one old member, two of whose others had crashed and taken new IDs. In 4 runs of 4 the present group set its copies aside,
and `recover` could go on only from the restored history, without the acknowledged writes. Without the bits it served on with all of them, in 3 runs of 3. The bits help only if the present group has itself restarted in mid-upgrade,
and they harm one that has merely not been upgraded yet. `TestARestartDuringAnUpgradeDoesNotOutbidThePresentGroupsIDs` keeps them out.

**Cost.** During an upgrade, one node that is down holds up every restart of a whole group, until it is back or revoked. `status` names it, and `node revoke`. Such a restart costs one more commit, and terms get as large as 10^15, which takes a few more bytes in each message. The voters may hold one more election.
Until its next listed restart, such a group's former voter sets its copy aside, instead of erasing it, if it was down while most voters were replaced. It waits 3 s first. An operator has to drop that copy.

**Tests.** `TestAWholeGroupWaitsForAllNodesDuringAnUpgrade`, `TestTwoHistoriesWithOtherMembersBothStopDuringAnUpgrade`. `TestASecondGroupThatFormsDuringAnUpgradeIsSeenToBeOne`.
`TestARunningSecondGroupIsSeenThoughBothRestartDuringAnUpgrade`, `TestAVoterThatMayBeOfASecondGroupDuringAnUpgradeErasesNothing`.
`TestASecondGroupIsSeenThoughBothRestartDuringAnUpgrade`, `TestTwoGroupsThatShareVotersDuringAnUpgradeBothStop`, `TestAMemberThatHasMissedARestartDuringAnUpgradeErasesNothing`.
`TestTwoGroupsThatShareVotersDuringAnUpgradeBothStopThoughClocksWentBack`.
`TestASecondGroupThatIsDownDuringAnUpgradeStopsTheOtherThoughClocksWentBack`, `TestFormerVotersThatShowTheirConfigurationDuringAnUpgradeStopNothing`.
`TestASecondGroupThatIsDownDuringAnUpgradeStopsOneThatHasCompactedItsLog` and `TestASecondGroupDoesNotPassForTheFutureOfOneThatHasRestartedDuringAnUpgrade` show what is left, as expected failures.

**Review.** An independent review added the term's mark. It read every change of members for a false contradiction, and found none, since only committed configurations are compared.
It stranded a service with f = 0 behind a dead node, and `status` sent the operator to `recover`, which old nodes refuse. It now names the way that works (`TestMidUpgradeALoneMemberSaysHowToGoOnWithoutADeadNode`).
The wait stays, because the bug that it prevents loses writes in silence.

**Review.** An independent review read the jump of the term for overflow. Terms are 64 bits in the log and in messages, and nothing narrows or packs them.

**Review.** An independent review let the two groups meet where both had restarted and they shared voters. They did not only fail to stop: the logs merged, the second group's acknowledged write was in none that went on, and a copy was erased.
It added the clock's part in the term, and the rule for a member that has missed a restart. It read the rule for strangers for a false fork, and for a loop on an emptied disk, and found neither.

**Review.** An independent review followed the clock's term wherever it goes, and found nothing that narrows it. It stays exact in a JSON reader's floating point until the year 2242.
On real processes, members of 5eba9b2 and ee1446f led in such terms, and went through power cuts, moves and the end of the upgrade (`TestPowerCutsAndMovesDuringAnUpgradeSetNothingAside`).
The simulation also held with every seed in mid-upgrade, and clocks that jumped by up to 57 years. It found no fault there.
It showed that the logs merged, when clocks had gone back, only because both groups had the very same terms, and added the random part.
Another looked for a false fork from `contradictsLog`, and found none. In a trial every member compared every configuration that it was given with its committed log, in 300 seeds each of four simulations with one history, and none differed.
