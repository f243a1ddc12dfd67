# A restore that failed left its service down

**How it showed.** The service was stopped, and stayed so, if the restoring node lost power before another voted, if a
disk filled after the check for room, or if the restored app could not start.

**Found by.** Independent tests of the archive at 60fc4d91, and the scenario `undo-interrupted`.

**Cause.** The old group was stopped before the new one existed.

**Fix.** [The new group is founded beside it](../a-restores-successor.md), and its leader finishes without the command.

**Tests.** `TestARestoreOutlivesAPowerCutAtAnyStep` and the others in `test/inprocess/restore_test.go`. The scenarios
`undo-interrupted`, `undo-stranded` and `undo-orphaned` demand that writes resume before any further command.

**Cost.** New fields in the service's record and the release history, at cluster version 4. The app starts once more,
and one that needs the network for that needs `--skip-rehearsal`. A deploy that overtakes a restore now fails it.
