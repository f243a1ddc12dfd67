# A write that was acknowledged after a forced deletion was erased

**How it showed.** A primary and its witness were cut off through a `delete --force`, and went on acknowledging writes. When they heard of the deletion they erased those with the rest.

**Found by.** A tester of the operator's tools, as part of [another bug](members-never-heard-of-a-recovery-from-their-peers.md).

**Cause.** The operator had given up what the service held at that moment. A member could not tell whether it held more.

**Fix.** If the members do not confirm a deletion, the record says when it was, and which nodes were away. It keeps that when the name is used again. Each of those nodes brings its copy to the end of its log before it erases it.
If any of the app's files has a later ctime, it sets the copy aside instead, with a mark that no deletion passes. An app cannot choose a ctime, and it outlasts a loss of power.
All other copies are erased as before: those of nodes that were told, as when the command frees a full disk, and those that have not changed since.
The clocks can only make a node keep what it would have erased (I9). A drain tells of such a copy, as of any that is set aside.

**Cost.** That copy also holds what the service had before its deletion, until an operator removes it. A job's change keeps it just as a write does, and so can a clock that is ahead.
So can a read: a review of this fix saw Quaystall's copy kept after reads alone, while those of apps with bbolt, `mmap` or a rollback journal were erased.
A record lists up to four such deletions. A node that was away saves its log and opens its copy once more before it erases them.
A node of 5eba9b2 neither records nor heeds this, and drops it from a record that it writes.

**What cannot be fixed.** If the primary's clock is behind the deleting node's by more than the time for which it went on writing, those writes are erased. Take two runs. In one the last write comes just after the deletion, with such a clock.
In the other it comes before, with true clocks. No message passes between the two sides meanwhile, so every disk ends the same in both. In the second the copy must be erased (P64), so it is in the first.
Clocks that merely count would serve only while both machines keep running, and we did not build that.

By reading, a copy that cannot be opened shows no change and is erased, and so is a witness's log. So the late writes do not outlive the loss of every such full copy.
Nor is anything recorded if a recovered service confirms its deletion while its former quorum is still cut off.

**Tests.** `TestAQuorumThatIsCutOffLosesNoWriteThatItTakesAfterAForcedDeletion`, `TestAQuorumThatIsCutOffErasesWhatItTookBeforeAForcedDeletion`, `TestOnlyADeletionThatIsNotConfirmedNamesTheNodesThatMissIt`,
and on real processes `TestAWriteThatFollowsAForcedDeletionCanBeSalvaged`. Expected to fail: `TestAWriteAfterAForcedDeletionIsKeptThoughTheClocksPutItBefore`, and `TestAForcedDeletionErasesACopyThatOnlySeemsToHaveChanged` for the cost to P64.
