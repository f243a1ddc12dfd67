# A backup to a slow store always failed

**How it showed.** A backup to a store that took under about 110 KiB/s ended after five minutes with `INTERNAL_ERROR`, though its bytes were moving. Nothing was stored.

**Found by.** A tester of sidecars and real apps.

**Cause.** The command read nothing from the node while it sent a part of 32 MiB, and a node ends a download that is not read for five minutes.

**Fix.** The command reads the next part as fast as the store takes the last (`backup/s3.go`).

**Cost.** It holds two parts in memory, where it held one. A store that takes nothing new for five minutes, as when a slow part must be sent again, still fails the backup.

**Tests.** `TestABackupIsReadOnWhileTheStoreTakesAPart`.

**Review.** A real cluster saved four parts to a store that was slow, or answered each part's first try with 500, an early 503 or a broken connection. Each backup passed `restore --check`.
When the store refused the first, third or last part, or failed to complete the upload, or the command was interrupted while the store hung, it failed, aborted the upload and stored nothing.
