# The moments before a crash could not be restored

**Found by.** The project's soak of the archive.

**How it showed.** At 60fc4d91 such a restore lacked writes in silence. After that it was refused, since only the dead primary had known their times.

**Cause.** Each member dated cuts in its own memory.

**Fix.** The primary [stamps each cut](../proving-a-restore.md) in the log.

**Test.** `TestTheMomentsBeforeACrashAreRestoredFromAMemberThatHasRestarted`, `TestEveryTimeGivesItsWritesOrIsRefused`, `TestWritesGoOnWhileTheArchiveIsDown`.

**Cost.** A new form of entry, and 10 to 13 bytes a cut.
