# A machine was restored with its memory

**How it showed.** In two scripted cases. A and B commit a write. B is put back, with its memory, to before it, and A is cut off. B and C then elect a leader that lacks the write:
one restored machine is enough. And two former members that are put back together elect a leader and commit, although the catalog is sound.

**Cause.** All that guards against an old disk (I8) begins when a member starts. These never started again, and voted under IDs whose acknowledgements they had forgotten.

**Fix.** Hypervisors announce a restore by a new VM generation ID. Linux 5.18 and later log that, and tell programs in no other way: the uevent of 6.8 was taken out again.
Package `node/rewind` reads the log, and the node exits at once, with no clean stop. What starts next is a node on an old disk, for its members, its queue and its mirror alike.

**What is not fixed.**

- *A restore that nothing announces.* In the first case B has the same memory, and gets the same messages, as if it had been paused before the write reached it. B and C must then go on (P47).
  Peers cannot help: only A saw B's later self, and A is cut off. So no fix is possible until something outside tells the machine.
- *The moments before the log is read.* The node runs on until then. To do harm it must first make new connections and hold an election.
- *A jump of the wall clock is not taken for a restore.* It was weighed, and not built. A node cannot tell it from an ordinary step, and a member that restarts while f others are down
  waits for them, as the first case does in `TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing`. So any step could stop a service for good, against P23 and P47. And a clock that is set by NTP jumps
  long after the election. To try: heed only a jump that no connection to a peer has outlived.

**Cost.** A machine that is only saved and resumed restarts its node too, if its hypervisor changes the ID for that. The node reads `/dev/kmsg`, and says so in its log if it cannot.

**Tests.** `TestANodeEndsWhenTheKernelAnnouncesARestore`, `TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing`, and those of `node/rewind`. A pipe stands for the kernel's log: no real hypervisor was tried.
Expected to fail: `TestAMemberWhoseMemoryIsRestoredUnannouncedLosesNothing`, `TestFormerMembersWhoseMemoryIsRestoredUnannouncedDoNotServe`.

**Review.** An independent review read it for a forged announcement and for a loop of restarts, and found neither. Without systemd, or another supervisor, the node stays down. A catalog member does not read the log.
It found that [the queue still trusted the boot clock](a-write-ran-again-after-a-clock-had-missed-time.md) after the node had started again.
