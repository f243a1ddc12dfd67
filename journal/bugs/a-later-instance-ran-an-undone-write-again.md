# After a restore of a whole service, a later instance ran an undone write again

**How it showed.** A service was restored to a time before the key bob was made. The retry of bob's payment made a new
instance, and ran a second time.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** The restore visited only the keys of the chosen moment.

**Fix.** It also finds the keys whose archives go on after that moment. Each gets a new instance, whose ledger has the
undone writes' IDs, before the service starts. Reading the archive when a request next makes the instance was rejected:
the store may be down or expired by then, and another cluster's key is gone.

**Tests.** `TestARestoreStrandsNoInstanceAndForgetsNoLaterOnesWrites`.

**Cost.** Those keys are listed and count towards `instances.max`. If that leaves one no room, the command names it, and
`--missing` makes it later. A rehearsal lists the archive of each key that it lacks.
