# A machine was restored with its memory

**How it showed.** In two scripted cases. A and B commit a write. B is put back, with its memory, to before it, and A is cut off. B and C then elect a leader that lacks the write:
one restored machine is enough. And two former members that are put back together elect a leader and commit, although the catalog is sound.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** All that guards against an old disk (I8) begins when a member starts. These never started again, and voted under IDs whose acknowledgements they had forgotten.

**Fix.** Hypervisors announce a restore by a new VM generation ID. Linux 5.18 and later log that, and tell programs in no other way: the uevent of 6.8 was taken out again.
Package `node/rewind` reads the log, and the node exits at once, with no clean stop. What starts next is a node on an old disk, for its members, its queue and its mirror alike.

Peers show a restore that nothing announces. A process numbers its pongs to each peer, and begins every session by asking for the highest number that this peer has had from it.
If that is one that it has yet to give, it exits in the same way. It sends no message, so no vote and no acknowledgement, before the answer. No clock is involved, so a pause or a step is never taken for a restore.

**What is not fixed.**

- *A restore that nothing announces, and that no peer within reach can show.* Each of those was cut off from the machine ever since the snapshot, or has restarted since, or was restored with it, or runs 5eba9b2.
  In the first case B then has the same memory, and gets the same messages, as if it had been paused before the write reached it. B and C must then go on (P47).
  Only A saw B's later self, and A is cut off. So no fix is possible until something outside tells the machine. Nor is there one for machines that are restored together, and reach nobody else: they look as if they had been paused together.
  A peer also stops being a witness once it has had as many pongs again, which takes a link that works in one direction only.
- *The moments before the log is read.* The node runs on until then. To do harm it must first make new connections and hold an election.
- *A jump of the wall clock is not taken for a restore.* It was weighed, and not built. A node cannot tell it from an ordinary step, and a member that restarts while f others are down
  waits for them, as the first case does in `TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing`. So any step could stop a service for good, against P23 and P47. And a clock that is set by NTP jumps
  long after the election.
  Nor would it do to ask the catalog after a jump: in the first case that has nothing to tell, and in the second it tells a member as soon as they are connected.

**Cost.** A machine that is only saved and resumed restarts its node too, if its hypervisor changes the ID for that. The node reads `/dev/kmsg`, and says so in its log if it cannot.
The question goes with a session's first ping, and is answered before the connection for messages is ready. 5eba9b2 echoes it, and does not read the pongs' numbers.

**Tests.** `TestANodeEndsWhenTheKernelAnnouncesARestore`, `TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing`, `TestAProcessThatIsPutBackLearnsOfItFromAPeerAndSendsNothing`, and those of `node/rewind`. A pipe stands for the kernel's log, and a raised count for a snapshot: no real hypervisor was tried.
Expected to fail: `TestAMemberWhoseMemoryIsRestoredUnannouncedLosesNothing`, `TestFormerMembersWhoseMemoryIsRestoredUnannouncedDoNotServe`.

**Review.** An independent review read it for a forged announcement and for a loop of restarts, and found neither. Without systemd, or another supervisor, the node stays down. A catalog member does not read the log.
It found that [the queue still trusted the boot clock](a-write-ran-again-after-a-clock-had-missed-time.md) after the node had started again.

**Review.** An independent review read the pongs' numbers for a false alarm from a restart of either side, overlapping sessions, a restored peer, or one of 5eba9b2, and found none.
A node that lies can end every peer that dials it, until it is revoked. Nodes are [trusted](../../docs/reference/security.md) until then. The review also made a voter [stop its group](a-copy-kept-answering-from-a-history-that-its-voters-had-lost.md) when the leader contradicts what it has committed.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAnUnannouncedRestoreOfOneMemoryStartsASecondHistoryAndBothStop`, `TestFormerMembersWhoseMemoryIsRestoredUnannouncedKeepTheirWrites`.
