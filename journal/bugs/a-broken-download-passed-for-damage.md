# A broken download passed for a damaged backup

**How it showed.** S3 hung up half way through a sound backup, and `restore --check` called it damaged.

**Found by.** A tester of the operator's tools.

**Cause.** `net/http` reports a short body with the error by which the reader knows a file that has been cut short.

**Fix.** A download reports that its connection broke.

**Tests.** `TestABrokenConnectionIsNoDamageToABackup`.
