# A refused release passed when its deploy was repeated

**How it showed.** With `calls_at_start`, a release that opened the wrong store was refused. The same deploy then exited 0, and served an empty store.

**Found by.** An independent review of releases and the upgrade at de96694d.

**Cause.** The first trial start had made that store, which committed with its call. The second found it, and so seemed to have found the data.

**Fix.** A system file marks the numbers of the files that such a start makes, and the check does not count them. New code that takes over clears the marks.

**Tests.** `TestOnlyTheFilesOfFailedTrialStartsAreLeftovers`, `TestARestoredVolumeStillKnowsTheFilesOfAFailedTrialStart`, and the end of `TestATenantsServicesCallEachOtherInPrivate`.

**Cost.** If a failed release has replaced all the data's files, a right one needs `--force`. Marks begin at `upgrade finish`, and at first a recovery, a restore from the archive and [a backup](a-backup-dropped-the-marks-of-leftovers.md) dropped them.
