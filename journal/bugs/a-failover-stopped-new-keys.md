# A failover of a directory stopped all new keys

**How it showed.** After a clean rolling restart, the directory's primary lost power. Every new key then got 503 while
that node was down. So it did if a member crashed and came back while another was down. 60fc4d91 made the key.

**Found by.** An independent review of the fixes to instances at 35d13c0d.

**Cause.** A member that has resumed commits a restart when it next leads, however much later. The directory took every
restart for a possible loss, and had begun to [wait for every node](../unused-keys.md) after one.

**Fix.** The group's configuration says which restarts have undone no commit. After those, a census again ends with f
sites silent.

**Tests.** `TestNewKeysAreMadeAfterRestartsThatLoseNothing`, `TestADirectoryOnOldDisksIsNotTakenForIntact`.

**Cost.** None. But that is recorded only from cluster version 4, so the wait remains until `upgrade finish`.
