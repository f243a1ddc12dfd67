# A restore ran undone writes again if the archive had ended before the service

**Found by.** An independent test of the operator's tools at 73141ac5.

**How it showed.** A service got `archive: none`, or a store of its own, took a write, and was deleted. A restore to a time before that deploy exited 0,
and a retry of the write ran again.

**Cause.** The keys at the archive's last cut were taken for the service's last.

**Fix.** For each deletion since the moment, the archive must have the tombstone, or the version that the catalog recorded. Otherwise the restore is refused, and `--force` says what it risks.
That also covers a forced deletion, and a later service of the name that was not archived.

**What the first fix missed.** A deletion by 0.3.0 recorded no version, and a service's deletion recorded none for its instances. Those were passed over.
Now every incarnation that did not hand its keys on needs that proof, and an instance's is the tombstone in its own timeline.
An instance may have no timeline at all, so a forced deletion also notes in the catalog that instances were left unarchived.

**Cost.** Such a restore needs `--force`, where `--yes` was enough. So does a sound one across a deletion by 0.3.0, unless the tombstone was stored,
and one of a deleted service's instance across its own `recover`.

**Tests.** `TestKeysAreNotTakenForWholeIfTheArchiveLacksADeletedServicesEnd`, `TestARestoreShowsNothingAndBringsBackNoSecretUnasked`.
Also `TestKeysAreNotTakenForWholeThoughADeletionRecordedNoVersion`, `TestAnInstancesKeysAreWholeOnlyIfItsArchiveHasItsTombstone` and `TestAServicesKeysAreNotWholeIfItsDeletionLeftInstancesUnarchived`.
