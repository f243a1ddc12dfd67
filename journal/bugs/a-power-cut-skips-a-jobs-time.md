# A power cut skips a job's time (open)

**How it showed.** A time that fell while most voters were off never ran.

**Found by.** The project's own review, as a known issue.

**Cause.** The voters cannot show that their disks have not gone back, so every earlier time counts as claimed.

**Tried.** Trusting the stored claims in a new epoch. The test below passed, and in `TestARestoreThatUndoesAClaimDoesNotRepeatItsTime` a time ran twice.
Disks that lost power at 00:59 are the same as disks that were restored to 00:59, and a voter that stayed up may have been cut off.

**Test.** `TestATimeThatFallsInAPowerCutRunsLate`, an expected failure.
