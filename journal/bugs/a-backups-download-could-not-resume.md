# A backup's download could neither resume nor time out

**How it showed.** A restore from S3 failed whenever the image took longer to send on than the store let a connection
idle. A `--check` whose connection stalled was still waiting after six minutes.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** The whole backup came through one GET, with no limit on a read.

**Fix.** A download goes on with `Range` and `If-Match` after a break, or after 30 s of silence in a read. It fails once
three connections in a row bring nothing. An upload fails if a part stalls for two minutes.

**Tests.** `TestADownloadOutlastsItsConnections`.

**Cost.** None was found.

The first case restores under another name, and was run again with `--live`.
