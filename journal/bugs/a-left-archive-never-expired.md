# An archive that was left never expired

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After `archive: none`, each release began the old archive's `keep` again.

**Cause.** The note of its end was named for the service's present release.

**Fix.** It is named for the archive's last release.

**Test.** `TestLaterReleasesDoNotProlongAnArchiveThatWasLeft`.

**Cost.** The upgrade begins such a `keep` once more.
