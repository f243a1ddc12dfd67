# A clean restart needed the one holder of its proof, where a kill needed any voter

**Found by.** An independent test of disks at 60fc4d91. A witness was stopped, the backup was killed, and the witness was started. The service stayed down.

**Cause.** The first f voters to answer held the proof, and the memo then counted only with those.

**Fix.** A member whose memo will outlive the stop leaves its proof with every voter that answers within a second. The memo then needs any f of them, and the claim on the disk needs them all.
If systemd says that the machine is shutting down, the first f hold it, as before.

**Why both cannot do with any voter.** W stops cleanly, and B holds its proof.

1. W reboots. A is lost. W meets B.
2. B is cut off. W resumes by its memo with A, and they commit a write. A is lost, and W's disk goes back to the stop. W meets B.

W and B have the same state in both. If they go on in the first, they lose the write in the second.

**Cost.** A stop waits for the farthest voter. A node that is stopped by hand and then rebooted needs all its holders, so the loss of any voter meanwhile takes `node vouch`. Before, only the nearest one's did.

**Tests.** `TestACleanRestartOutlivesTheLossOfAnyVoterMeanwhile`, `TestARebootOutlivesTheLossOfAVoterThatHoldsNoProof`. No real systemd was shut down. Expected to fail: `TestARebootOutlivesTheLossOfItsProofsHolder`.

**Later.** That fix failed when a voter had stopped first, and [was replaced](../clean-stops.md).
