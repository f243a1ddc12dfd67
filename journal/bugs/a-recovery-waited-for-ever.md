# A recovery waited for ever

**How it showed.** In two ways. After all members had crashed, they waited for a node that was no longer a member. And with f = 0, a service whose log had lost its end had
a leader that never served, so that `driftwell recover` refused to help.

**Found by.** The simulation found the first case and the third. A reviewer of 5eba9b2 traced the first, and built the second.

**Cause.** A deposed leader's log held a promotion that could never commit, and the recovery counted its voters because of its high index. In the second case the
copy was ahead of the only log, and the leader waited for entries that nobody had, without reporting a problem.

**Fix.** A change from an earlier term than the committed configuration's is ignored, since terms never fall along a log. A leader whose copy is ahead of its log says that it is stuck, and `recover` goes on from the copy.

The simulation then found a third. If f voters were lost while another's removal was pending, no election could succeed, yet the status said that one was under way. It now says that the group is stuck.

**Cost.** None.

**Review.** An independent review read the fix of the first case, and found that its seed still fails without it.

**Tests.** `TestARecoveryIgnoresAChangeThatCanNeverCommit`, `TestTheSeedsThatOnceFailed`, `TestACopyThatIsAheadOfItsOnlyLogCanBeRecovered`, `TestAnElectionThatCannotSucceedIsCalledStuck`.
