# A deleted service came back public, with a replaced secret

**How it showed.** A deploy made a service private and ended its archiving. Its secret was replaced, and it was deleted.
A restore exited 0 with no warning, and brought back a public service with the old secret.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** The archive's last release was taken for the service's last.

**Fix.** It counts as the last only if its timeline ends in the group's tombstone, or the catalog's record agrees.
Otherwise the command says what may be lost, and needs a confirmation. A service that is only down keeps the catalog's
`private` and `sites`. Keeping those in the tombstone would be better, but changes the record's format.

**Tests.** `TestARestoreShowsNothingAndBringsBackNoSecretUnasked`.

**Cost.** The restore of a service whose deletion was forced, or not archived, needs `--yes`.
