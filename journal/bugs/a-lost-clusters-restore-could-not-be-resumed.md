# The interrupted restore of a lost cluster's instances cannot be resumed as it advises

**How it showed.** `restore shop --at now --key FILE` in a new cluster was interrupted. It printed `restore shop --at
TIME --missing`. That exited 1 with "not in the archive", and with `--key` added, with "its cluster may have gone on".
`--at now --missing` without the key exited 0 with "Restored 0 instances" and advised `start`, though instances were
missing. Only `--at now --missing --key FILE` works.

**Found by.** An independent test of the operator's tools at 73141ac5.

**Cause.** `withInstances` in `internal/cli/instances.go` prints `chosen.Asked` and drops `--key`, `--from` and
`--endpoint`. Only `now` may stand for a lost cluster's last state. `OtherKeys` silently drops the owed keys that the
archive under the new cluster's key lacks.

**Fix.** The advice keeps the command's other flags, and says `now` if that stood for a lost cluster's last state. A restore names each instance that it owes and cannot find. That is a warning and no failure, since an erased instance must not fail every later restore.

**Test.** `TestARestoreOfALostClustersLastStateIsResumedAtNow`. The warning was checked by hand, with 30 instances, and has no test.
