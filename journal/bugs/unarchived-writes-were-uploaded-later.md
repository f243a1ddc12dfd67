# Unarchived writes were uploaded later

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** Data that was written and deleted under `archive: none` reached the store when the archive was turned on again.

**Cause.** The archiver went on from its last entry.

**Fix.** If a release in between kept out of the store, it goes on with a gap and a base.

**Test.** `TestTheLogOfATimeWithoutAnArchiveStaysOut`.

**Cost.** One base.
