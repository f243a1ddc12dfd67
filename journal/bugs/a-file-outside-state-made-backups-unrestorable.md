# One file outside `state` made every backup unrestorable

**How it showed.** An app kept a log in `/tmp`. `backup` and `delete` succeeded. Then each restore, from the backup or the archive, failed with `ledger: corrupt: "alarm" is not one of its files`. So did `fork`. No release had this bug.

**Found by.** An independent test of the operator's tools at 6258d9af. `make test-examples` met it too, with WordPress.

**Cause.** A restore refuses any system file that it does not know. Backups and the archive each had a list of those to drop first, and the alarm and the marks of leftovers were added to neither.

**Fix.** Only package `systemfile` can declare such a file, and its `RemoveAll` replaces the lists. Restoring a backup calls that too, so those already made open.

**Cost.** None.

**Tests.** `TestABackupThatHoldsAnAlarmOrLeftoversIsRestoredWithoutThem`, `TestAServiceWithAnAlarmCanBeRestored`.
