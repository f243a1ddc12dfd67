# An upgrade from before 0.2.0 never finished

**How it showed.** `make upgrade FROM=ee1446f` hung in `TestAnUpgradeOfNodesThatAllWentDownLosesNothing`. A service with f = 0 stopped once its node had been upgraded,
and `driftwell nodes --wait` waited for it, so the documented loop never reached the next node.

**Found by.** The tests of an upgrade, in `make upgrade FROM=ee1446f`.

**Cause.** [In mid-upgrade a group that has restarted needs every node's answer](a-second-group-went-unseen-during-an-upgrade.md). ee1446f knows no inquiries, so its nodes counted as silent.

**Fix.** A node that has no such method is asked for its members' reports, which name their configurations. It is silent while one of those members is stopped.
It was not simply left out, because the group may have moved to it.

**Cost.** One call for each service, to such nodes only. They tell less than an upgraded node: nothing of their mirrors, nor of a member in the moment before they have started it.
5eba9b2 did not ask them at all once the catalog had answered.

**Tests.** That test, `TestMidUpgradeALoneMemberSaysHowToGoOnWithoutADeadNode` from ee1446f, three cases of `TestWhatAnInquiryFinds`, and `TestANodeThatIsStartingIsNotTakenForAnOldOne`.

**Review.** An independent review found that such a node gives reports before it has started its members, and starts none while it lacks their records. It then passed for one that knows nothing,
and ee1446f records no voters, so former members on old disks could go on although the catalog listed the present ones. A node that the record lists is now silent until its member runs (a fourth case of `TestWhatAnInquiryFinds`).
If the record still lists a node that has left, a group that has restarted waits until that node is restarted or upgraded. One that the record does not list yet still says nothing while it starts.
The review read how a later program starts, and found no way for it to be taken for an old one.

**What cannot be fixed.** Former members on old disks can go on if the catalog does not list the present ones, and each node that knows of those runs ee1446f and has yet to start its member: `TestAStartingNodeFromBeforeInquiriesDoesNotPassForOneThatKnowsNothing`, an expected failure.
Take a second run in which the group never moved, and those nodes never had a member. The asker's disk and the record are the same in both. So are the reports, and no new code runs on those nodes.
The room that a report gives counts an unopened volume, but counts a retained copy of any other service just the same, and a witness has neither.
Asking again tells nothing, since such a node starts no member while it lacks the record, however long that is. In the second run the group must go on, or the upgrade never ends, as above. So it goes on in the first.
