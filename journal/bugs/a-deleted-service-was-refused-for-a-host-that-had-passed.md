# A deleted service cannot be restored once one of its hosts has passed to another

**How it showed.** A service with `hosts` was deleted, and another took its host. `restore --at now`, which `delete` had
printed, exited 1: "the host belongs to the service". It named no way on. `docs/archive.md` says that such a host stays
where it is.

**Found by.** An independent test of the operator's tools at 73141ac5.

**Cause.** Only a restore in place goes without the hosts that have passed to others. `create` in
`internal/admin/restore.go` is a first deploy, which claims them all.

**Fix.** A restore from the archive under the service's own name goes without those of its hosts and ports that have passed to others, and says so, as one in place does. A host that only `--spec` adds is still refused, and so is one in the restore of a backup.

**Test.** `TestADeletedServiceComesBackWithoutAHostThatHasPassedToAnother`.
