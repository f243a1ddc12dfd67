# A rollback gave one sidecar's secret to every container

**How it showed.** Release 2 added a sidecar with `API_KEY: "${secret:API_KEY}"`. After `rollback`, the app had that secret in place of its own public `API_KEY`, and showed it in its pages.
A deploy that dropped the sidecar did the same, and so did a restore to an earlier time.

**Found by.** An independent test at 168e7f81.

**Cause.** Each secret that the present spec did not refer to was a variable in all containers, and secrets outlive the spec that brought them.

**Fix.** A release records the secrets that have lost their last reference, and no container gets those. Instances, recoveries, archives and backups carry the record.
See [withheld-secrets.md](../withheld-secrets.md).

**What is left.** Nothing is recorded before `driftwell upgrade finish`. A backup knows nothing of later releases, so an unknown secret that is given to its restore is a variable.

**Cost.** To turn a secret that had references into a plain variable, its owner must unset it first. Releases, archives and backups have new fields, from cluster version 6.

**Test.** `TestASecretWhoseLastReferenceGoesReachesNoContainer`, `TestAReleaseThatHadASecretAsAVariableGetsItBack` and `TestASecretThatWasSetForReferencesNeverBecomesAVariable`.
