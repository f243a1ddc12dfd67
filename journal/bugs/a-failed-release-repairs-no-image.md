# One node's damaged image kept a stopped service from starting

**Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** after six bytes of the primary's unpacked image were overwritten, each `start`, `secrets set` and deploy with that image failed, and blamed the app.

**Cause:** only three failures of a serving app had the image checked. A rehearsal or a trial start ends at its first.

**Fix:** a release has its image checked before it is failed, and gets another attempt if that was damaged.

**Cost:** each failed release reads its image once more.

**Test:** `TestAReleaseIsNotFailedForDamageToItsImage`.
