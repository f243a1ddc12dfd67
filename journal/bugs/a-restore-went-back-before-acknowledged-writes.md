# A restore went back before acknowledged writes

**Found by.** A review of the archive's promise.

**How it showed.** A restore to a time amid a write gave a state up to five seconds older. Any time after the loss of a cluster gave its last stored state. Both printed only a note.

**Cause.** The plan preferred an idle cut, and took a lost cluster's last object for its end.

**Fix.** The plan takes the last cut of that time. A time past a lost cluster's last cut is refused.

**Test.** `TestARestoreAmidWritesHasAllThatWereAcknowledged`, `TestNoTimePastTheEndOfALostClusterIsRestoredUnforced`.

**Cost.** More restored states hold part of a write, as after `kill -9`.
