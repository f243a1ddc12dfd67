# A crash of the third voter stops a service whose passing vote has lost its site (open)

**Found by.** An independent test of the core at 6258d9af.

**How it showed.** Three sites, with a round trip of 450 ms to that of the witness to widen the moment. The witness was drained. Just after its neighbour had
got a vote, that site lost power, and the process of the backup was killed and started two seconds later. The node of the leader ran on. With only one site
down, the service had "no quorum: of 4 voters" for as long as it was watched, which breaks P93. Without the crash it went on. The known issue needs the leader
to be lost, and says that its return ends the stop.

**Cause.** Only a sitting leader can take a passing vote back. While the backup is away `rescue` finds too few other sites, so `checkQuorum` has the leader
resign, and two of four voters can elect nobody. By reading, a leader that crashes and returns is as stuck.

**Tried.** A leader that does not resign while two voters share a site passes the test, and 100 seeds of the simulation of passing votes. It was not kept.
By reading, such a leader would never resign if it were cut off, and by reporting that it leads it would keep rebooted voters from comparing logs. A cure must also count it as `blocked`, and needs a trial on real nodes.

**Test.** Expected to fail: `TestWritesGoOnIfAThirdVoterCrashesAsAVotePasses`.
