# A restore ran undone writes again if the archive had ended before the service

**Found by.** An independent test of the operator's tools at 73141ac5.

**How it showed.** A service got `archive: none`, or a store of its own, took a write, and was deleted. A restore to a time before that deploy exited 0,
and a retry of the write ran again.

**Cause.** The keys at the archive's last cut were taken for the service's last.

**Fix.** For each deletion since the moment, the archive must have the tombstone, or the version that the catalog recorded. Otherwise the restore is refused, and `--force` says what it risks.
That also covers a forced deletion, and a later service of the name that was not archived.

**What is left.** A deletion before `upgrade finish` recorded no version, and neither does a service's deletion for each of its instances. An instance can so lack keys if that deletion was forced.
The check was not extended to those: it would also refuse sound archives of 0.3.0, whose `delete` did not wait for the tombstone to be stored. That is from reading, and was not built.

**Cost.** Such a restore needs `--force`, where `--yes` was enough.

**Tests.** `TestKeysAreNotTakenForWholeIfTheArchiveLacksADeletedServicesEnd`, `TestARestoreShowsNothingAndBringsBackNoSecretUnasked`.
`TestKeysAreNotTakenForWholeThoughADeletionRecordedNoVersion` is expected to fail.
