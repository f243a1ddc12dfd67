# `node vouch` accepted a disk that had been copied to another machine

**Found by.** Reasoning, during the work on [memos](../crashes.md).

**Cause.** The original and a voter that was called off keep their memos, so the two could start a second history. Nothing on the disk said where it had run.

**Fix.** From cluster version 4, a member that holds an ID records a hash of its machine's UUID or serial number, which the firmware gives. A word is refused on another machine.

**Cost.** A disk that was moved out of a dead machine needs a quorum of the others, all voters, or `recover`.

**Left.** A machine whose firmware has no such number, or a clone with the same one, still rests on the operator's word.

**Test.** `TestAWordIsRefusedForADiskThatHasChangedMachines`. No real disk was moved.
