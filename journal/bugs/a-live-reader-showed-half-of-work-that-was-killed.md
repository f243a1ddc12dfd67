# A live reader showed half of work that was killed

**How it showed.** The app that keeps 100 coins showed 90 at a live reader, in two ways. A command had asked the app for a move, and was killed while the app went on. And a job that held a file lock died half way, behind a supervisor, with `health` failing.

**Found by.** A reviewer of the fix for [half of a write](a-live-reader-showed-half-of-a-write.md).

**Cause.** A command counted as over however it had ended. `health` was asked only after a write had failed, so a lock that went with its process looked like one that had been released.

**Fix.** A command that is killed bars live readers until the app's next start, as a write with no answer does. When a write lock that was held with no write running has gone, nothing more is shown until `health` has succeeded.

**What remains.** A job that died during a write was [still missed](a-lock-that-died-during-a-write-passed-for-released.md).

**Cost.** Interrupting a command, even a harmless one, leaves snapshots in place of live readers until the app next starts. A job's work is shown one health check later, and so is a read that changes a file under a lock. An app that does so after each answer to `health` is checked again and again.

**Tests.** `TestAReaderShowsNoHalfOfACommandThatWasKilled`, `TestAReaderShowsNoHalfOfALockedJobWhoseServerDiedBehindASupervisor`.

**Review.** An independent review let the job die at once, so that no cut saw its lock held, and half of all reads then showed 90 coins. A file that changes unasked, with a lock taken since the last cut, now counts as a job too:
`TestAJobWhoseLockComesAndGoesBetweenTwoCutsIsShownOnlyAfterHealth`.
