# A leader with two restarts was never heeded

**How it showed.** In a scripted case, found by reading. The power fails three times, each time just as the group is restarting. At the third, one follower has written a second restart, but not yet
that the first has committed, and the leader has synced neither. That follower is then elected, for its longer log, and never commits anything.

**Found by.** A reviewer of the fix for [a witness's handover](a-witness-handed-over-for-ever.md), by reading.

**Cause.** A member ignores a leader that is two restarts ahead until a ping brings it the configuration between. This leader did not know that configuration to be committed, so its pings never brought it.

**Fix.** A restart is proposed only once all before it has committed. So a member that finds two on its disk takes the configuration before the last as committed.

**Cost.** None.

**Test.** `TestALeaderWithTwoRestartsInItsLogIsHeeded`, which writes the state that such a power cut leaves.
