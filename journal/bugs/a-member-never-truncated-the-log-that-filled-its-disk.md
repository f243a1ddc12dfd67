# A member never truncated the log that had filled its disk

**How it showed.** A backup was away, and the witness's log grew until its disk was full, so the witness left. The backup returned and caught up. The witness stayed out for good, with a log that nobody needed.

**Found by.** The project's own review, as a known issue.

**Cause.** Only a running member truncates its log, and none could start on a full disk, since each run may write 4 MiB past the floor.

**Fix.** It starts once more if its log is as large as the room that it lacks, and the primary says that more than f copies have caught up. It gets no further try until the disk has had room.

**Cost.** A try that frees nothing takes 4 MiB of the 128 that are kept for checkpoints.

**With no primary.** If the backup had crashed, it cannot vote until it has caught up, so there was no primary to ask, and the service stayed down. To try without asking would spend the one try while the backup was still away.
So the member then asks the others, and has a second try of its own once more than f of them run with a copy. That can take another 4 MiB.

**Tests.** `TestAWitnessWhoseLogHasFilledItsDiskReturnsOnceThatLogIsNotNeeded`, `TestAWitnessWhoseLogHasFilledItsDiskReturnsToAGroupWithNoPrimary`.
