# An abandoned history passed for the latest

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After all disks had gone back to snapshots, `delete` and a restore gave the abandoned state.

**Cause.** Timelines were ordered by their count of restarts, which had gone back too.

**Fix.** Within an incarnation, a timeline that began after another's last snapshot by two clocks is the later. `delete` is refused if its own is not the latest.

**Test.** `TestAHistoryThatTheDisksHaveAbandonedIsNotTheLatest`.

**Cost.** One more listing for each restart.
