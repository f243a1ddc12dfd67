# A service that had once been full never worked again

**How it showed.** An app that was past `resources.disk` could not replace its pid file, so after a sleep or a move it never started, and took no `DELETE` and no deploy. An app with a job that writes until it is told
to stop added to the state at each start, until no mount lasted. And once saved answers had filled the disks, writes were refused for ever.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A state passes its quota by whatever the kernel had cached, so freeing a file made no room. A new mount did not know that it was full, and let in another cache's worth. A deploy was refused
whenever the state was over its quota. The ledger forgot only in a cut that recorded a write. Found by reading: only a rehearsal was checked against the members' disks, and it raised the quota of the serving primary too.

**Fix.** A full mount has a level, which is like the size of a full disk (`capture/space.go`). Each write is counted against it before the kernel caches it, a write into holes too. A new mount knows at once that it is full, and gives the app 4 MiB,
out of the same 64 MiB of overdraft. So does a `DELETE`, since a database must write before it frees anything. Only a release that lowers the quota is compared with the state: when it is accepted, and again before its first cut. That cut is also checked against the members' disks.
A rehearsal has a quota of its own. A write that is refused for want of disk lets the ledger age.

**Cost.** Each write to a full state asks the node first. `--skip-rehearsal` no longer gets a migration past the check of the disks, however well it compresses. An app whose job takes all the room at each start
is left, after some 15 starts, or [as few as two if it does so before it is healthy](mariadb-at-its-quota-never-started-again.md), with only what it frees, as on a disk of its own. A deploy with a larger `resources.disk` always helps.

**Tests.** `TestAFullStateLetsAnAppStartAndGrowsNoFurther`, `TestAMigrationThatADiskCannotTakeFailsWithoutARehearsalToo`, and all of `test/e2e/full_test.go`.

**Review.** An independent review took PostgreSQL past its quota. A full app had no room for what it saves during `stop_grace`, and now gets the same 4 MiB (`TestKioskPastItsQuotaSavesWhatItWritesAsItStops`).
After a move PostgreSQL did not start until a deploy raised the quota, and then had every row. That [has its own fix](room-made-with-zeros-was-not-there.md).
Six writers at a full state, with `writev`, `pwrite` and a store through mmap, had exactly what was accepted saved. A write that is let in just as a flush begins is not counted, so they passed the level by up to 0.7 MiB. Larger ones could pass the overdraft, which fails the mount and loses nothing that was answered.
