# A voter that was restarting dropped the proof that it had just been given

**How it showed.** One site of three was off. One process was killed, and started again while the other was stopping cleanly. The service stayed down, which breaks P93. At f = 2, two overlapping clean restarts did the same.

**Found by.** An independent test of the core at 6258d9af.

**Cause.** A run that resumes drops its unused proofs, since a copy of its disk may have used them. It also dropped those that it had taken itself, before it had its ID.

**Fix.** It keeps those. Their node was still stopping when this run began, so no later run of that node can have met an earlier one of this. There is no cost, and no format changes.

**Test.** `TestACleanRestartOutlivesTheRestartOfItsProofsHolder`.
