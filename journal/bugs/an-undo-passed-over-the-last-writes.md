# An undo passed over the last writes

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** With a slow write running as a service was deleted or replaced, no time reached the ten writes beside it.

**Cause.** The plan went back to a quiet cut, even at the very end.

**Fix.** After a tombstone it takes the last cut.

**Test.** `TestADeletedServiceIsRestoredWholeOrByForce`.

**Cost.** That state may hold part of the slow write.
