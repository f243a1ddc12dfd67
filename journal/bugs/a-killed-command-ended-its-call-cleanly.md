# A killed command ended its call cleanly

**How it showed.** On a machine with only cgroup v2, the callee of an `exec` command that was killed or failed read a clean end.

**Found by.** An independent test of the first fix, before its release.

**Cause.** A command has a control group of its own there, and the kernel's notes go by the group.

**Fix.** The container's notes cover its commands' groups.

**Cost.** Two updates of the kernel's table for each command of a service that can call out.

**Test.** `TestACommandThatIsKilledEndsNoCallCleanly`, which shows it only on such a machine.
