# A backup that had passed its check could not be restored

**How it showed.** `restore --check` said "sound", and `restore` failed: for a state that was past its quota, or had 5,000 directories with long paths. With one path of over 4,096 bytes no backup or export
could be made. A restore or import reset the group of the state directory, so that the app could not start. And `--secrets` could not express a secret of several lines, which `restore` demanded.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The archive and the restore had limits of their own, which the volume did not share, and `--check` only compared checksums.

**Fix.**
- The archive keeps a tree of names and not whole paths, never recurses, and moves about a disk with one descriptor. A path of over 4,096 bytes is written as `../N/name`, by the number of its directory.
- A restore bounds blocks, names and block lists each by what an app could have committed (`View.Restoring`). It leaves nothing out, not even what lies under `scratch`, and changes no owner.
- Two ways past those bounds are closed. Renames had no limit. And a quota could be lowered below what the number of files needs, or while the state grew.
- A ledger is no longer held to `limits.ledger`, which may have been lowered. A tenant's is held to its terms.
- `--check` verifies the image, and runs the restore's own code into a volume that forgets its blocks.
- `--secrets` takes `VARIABLE<<END`.

**Cost.** `--check` takes as long as an import. A forged backup can bring in what a hostile app could have committed, which is more than an import can: up to 24 MiB of block lists at the smallest quota. The new names appear only where 5eba9b2 could write no archive, and it refuses them. A backup of 5eba9b2 that passed the two closed ways
is refused by `--check` too, and is restored with a larger `resources.disk` in `--spec`.

**Tests.** `TestEveryStateComesBackFromABackupAndFromAnExport`, `TestARestoreIsBounded`, `TestASecretOfSeveralLinesCanBeGiven`, and all of `test/e2e/backup_states_test.go`.

**Review.** An independent review unpacked 60,000 random streams of numbered names and links, and none left the root. No test failed without the bound on block lists, so it added `TestARestoreBoundsTheMemoryOfScatteredBlocks`.
