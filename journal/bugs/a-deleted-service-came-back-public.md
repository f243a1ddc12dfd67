# A deleted service came back public, with a replaced secret

**How it showed.** A deploy made a service private and ended its archiving. Its secret was replaced, and it was deleted.
A restore exited 0 with no warning, and brought back a public service with the old secret.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** The archive's last release was taken for the service's last.

**Fix.** The tombstone keeps the group's last version, release, `private`, `sites` and `archive: none`. A restore from
the archive or from a backup keeps those three. It needs a confirmation if a `--spec` lacks one, or if the archive lacks
the last release, and so perhaps a secret. A node refuses a backup whose client has not asked.

A deletion before version 4 records none of that: see [the sequel](a-backup-came-back-public-after-the-upgrade.md).

**Tests.** `TestARestoreShowsNothingAndBringsBackNoSecretUnasked`, `TestWhatARestoreNeedsIsRecordedOnceTheClusterIsUpgraded`.

**Cost.** A field in the tombstone, at cluster version 4. The restore of a service whose deletion was forced, or not
archived, needs `--yes`.
