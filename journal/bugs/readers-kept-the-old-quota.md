# Readers kept the old quota

**How it showed.** After `resources.disk` was raised from 64 MiB to 1 GiB, 39 of 40 reads at a replica saw the old size, and got `ENOSPC` in a disposable file.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** A volume got its quota as it opened, and only a primary changed it later.

**Fix.** Each copy sets the quota when it applies a change of releases. It costs nothing.

**Test.** `TestACopyThatNeverLeadsGivesItsReadersTheCurrentQuota`.
