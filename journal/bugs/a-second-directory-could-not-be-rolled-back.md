# The release that added a second directory could not be rolled back

**How it showed.** `rollback` was refused, even with `--force`.

**Found by.** The project's own review, as a known issue.

**Cause.** A lone directory was always the volume's root, which leaves no place for another's data.

**Fix.** The volume stays nested, and the release's spec gains `nested_state`. That is in its text, so backups, restores and forks
need no new format. As with any directory that is given up, it takes `--force`, and the data stays in the volume.

**Cost.** A key in the spec, from cluster version 4. Such a service's exports keep the tree, and it is not started early.

**Test.** `TestTheReleaseThatAddsASecondDirectoryCanBeRolledBack`.
