# A service that was restored under another name did not know a retry

**How it showed.** A service with `hosts` was backed up, and restored with `--name`. The retry of a write that was in the backup got 422 `key-reused`, which tells a client to run it again under a new key.

**Found by.** A tester of the operator's tools.

**Cause.** With `hosts`, a key is bound to the host or the name that the write was sent to. The restored service has neither.

**Fix.** The current release lists the names and hosts that restores have left behind, and so does its backup. A request whose key seems reused is tried as if it had been sent to each.

**Cost.** A new field in a release and in a backup's manifest, which earlier versions ignore. A request with a reused key is summed up at most 128 times, where that was 34.
That bound, or more than 64 former hosts, leaves the oldest ones untried.

**Tests.** `TestARestoreUnderAnotherNameKnowsARetry`.
