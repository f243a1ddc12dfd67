# A write ran twice after an old backup of a recovered service was restored

**How it showed.** A write ran under a gateway's key, its service was recovered, and the ledger forgot the key. A retry there got `in-doubt`. A backup without sources, as 5eba9b2 makes them, was then restored under another name, where the retry ran again.

**Found by.** A review, by reading. It was then shown on real processes, with such keys kept for seconds.

**Cause.** That backup names only its service's last incarnation. So the key of an earlier one passed for [another service's](a-key-from-another-service-never-ran.md), which is new if it has no record.

**Fix.** The restored service's record says that the incarnations before that one are not listed, and its own backups pass that on. A key of any earlier incarnation then counts as inherited, unless that is the present one of a service in the catalog.

**Cost.** Such a service answers `in-doubt`, and runs nothing, if it is passed a gateway's key by an older service in another cluster, or by one that ee1446f deployed. That app must send keys of its own.
To tell which it is takes a walk through the catalog's mirror, only for such keys at such a service.

**What remains.** [The catalog has no record of a restore that 5eba9b2 carried out](a-restored-service-forgot-its-source.md). At such a service the source's keys still pass for another service's, and so they do at one that is restored from its old backup while that source runs in the cluster.
By the catalog alone, to count them would mean to refuse the keys that any older service passes on, at every service that 5eba9b2 deployed.

That does not show that no fix is possible. Such a restore left two traces in the volume.
Its first release has the reason `restore`, until the history drops that. This does not name the source, so to go by it would still refuse the keys that other services pass on, though only at restored ones. That has not been tried.
And its ledger has its source's salt.

**An attempt with the salt.** A service's record got a hash of its ledger's salt, and a gateway counted the keys of an earlier service with the same hash as inherited. The trial's tests published the hashes themselves; no leader did.
The hash outlived the change that 5eba9b2 makes to a restored ledger. The source's keys then counted as inherited, and those of another service did not. It was not kept, for two reasons.

- The ledger still had no record of a key that the source had forgotten, and did not call it stale, since 5eba9b2 wiped its note that it had forgotten any. So that write would still run, until the restored ledger had forgotten a key itself.
- Once the source was deleted, its keys no longer counted. A tombstone could keep the hash, but not for a source that was deleted before the upgrade, or is in another cluster.

By reasoning, the first could be cured by refusing every inherited key that has no record. Every leader would still have to write to the catalog after the upgrade, for the sake of a source that runs beside its own backup.

**Tests.** `TestAServiceThatIsRestoredFromAnOldBackupInheritsKeysFromBeforeARecovery`. Expected to fail: `TestAServiceThatAnEarlierVersionRestoredInheritsItsSourcesKeys`.
