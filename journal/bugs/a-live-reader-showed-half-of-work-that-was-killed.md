# A live reader showed half of work that was killed

**How it showed.** The app that keeps 100 coins showed 90 at a live reader, in two ways. A command had asked the app for a move, and was killed while the app went on. And a job that held a file lock died half way, behind a supervisor, with `health` failing.

**Cause.** A command counted as over however it had ended. `health` was asked only after a write had failed, so a lock that went with its process looked like one that had been released.

**Fix.** A command that is killed bars live readers until the app's next start, as a write with no answer does. When a write lock that was held with no write running has gone, nothing more is shown until `health` has succeeded.

**What remains.** A job that dies before any cut has seen it hold its lock with no write running, or in a spec with no `health`, is [the tenant's word](../../docs/consistency.md#readers). Only a probe at every cut would find the first.

**Cost.** Interrupting a command, even a harmless one, leaves snapshots in place of live readers until the app next starts. A job's work is shown one health check later.

**Tests.** `TestAReaderShowsNoHalfOfACommandThatWasKilled`, `TestAReaderShowsNoHalfOfALockedJobWhoseServerDiedBehindASupervisor`.
