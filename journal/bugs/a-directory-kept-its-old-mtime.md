# A directory kept its old mtime

**How it showed.** If one thread looked at a directory while another added or removed a name, the primary's app could see the old mtime and link count until the next change. The copies had the new ones.
An app that lists a directory only when its mtime has changed would miss the file. `TestRareCallsMatchAPlainDirectoryAtEveryCopy` found it.

**Found by.** The random test `TestRareCallsMatchAPlainDirectoryAtEveryCopy`.

**Cause.** After the change the kernel forgets the directory's attributes, but still accepts an older answer that is on its way, and keeps that for a day.

**Fix.** Each such change sends a notification before it is answered, after which the kernel drops older answers.

**Cost.** One system call for each name that is made or removed, and two for a rename.

**Tests.** `TestAnOldAnswerDoesNotHideAChangeToADirectory`.
It also failed `TestBackupMatchesPlainDirectoryUnderMemoryPressure` now and then.
