# With f = 2, a rebooted voter was never taken back while a half-rebuilt one was down

**How it showed.** It waited beside a working leader for good. One more failure then stopped the service with two members down, which breaks P47.

**Found by.** An independent test of the core at 6258d9af.

**Cause.** The half-rebuilt member had no vote, which left four. A new ID would have left three, whose quorum spans only f sites, so the leader refused it. And no run compared logs while there was a leader.

**Fix.** In that state it compares logs after 15 s, which leaves time for a repair. A comparison is safe beside a leader, since one can always be elected just after its last report.
It makes no inquiry, which would wait for the member that is down. A leader and a quorum with IDs have answered, and no more is asked of those that admit a member.

**Cost.** One election, and the group's restart counts as one that may have undone writes. No message changes, so nodes of 0.3.0 take part as in any comparison.

**Test.** `TestARebootedVoterReturnsWhileAnotherIsLostAsItReturns`.
