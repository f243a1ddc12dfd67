# A sleeping instance had no rehearsal, and kept half of a migration

**How it showed.** A release failed half way through a migration, and reported its crash to the outside. An instance that was awake refused it in its rehearsal. One that slept committed the half, and stopped.

**Found by.** An independent test at 168e7f81.

**Cause.** Sleepers skipped the rehearsal because a failed trial start changed nothing. That stopped being true when a call could cut one.

**Fix.** Only a release with neither `outbound` nor `uses` skips it.

**Cost.** Such a release takes one more start in each sleeping instance.

**Test.** `TestASleepingInstanceRehearsesAReleaseThatCanCallOut`.
