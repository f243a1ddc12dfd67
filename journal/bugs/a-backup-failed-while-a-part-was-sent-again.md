# A backup failed while a part was sent again

**Found by.** Reading the upload's code.

**How it showed.** Only in a test: while a part was sent again, the command read nothing from the node, which ends such a download after five minutes. A stall of two minutes failed it at once.

**Cause.** Only a part's first pass made room for more.

**Fix.** Every pass does, and a part is tried ten times at a store that stalls.

**Test.** `TestABackupIsReadOnWhileAPartIsSentAgain`, `TestAPartOutlastsAStoreThatStallsForTenMinutes`.
On real processes at 73141ac5, SeaweedFS took nothing for seven minutes in the middle of a backup of 317 MiB. The command succeeded, and `restore --check` found the backup sound.

**Cost.** The command then reads up to 128 MiB ahead.
