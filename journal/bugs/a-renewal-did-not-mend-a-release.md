# A renewal did not mend a release

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After a release's object was damaged, `archive renew` succeeded, but no later moment could be restored.

**Cause.** A leader stored each release once.

**Fix.** Each later base stores it again, and a renewal its image too.

**Test.** `TestARenewalMendsTheReleaseAndTheImage`.

**Cost.** A renewal uploads the image.
