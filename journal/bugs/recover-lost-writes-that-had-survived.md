# `recover` lost writes that had survived

**How it showed.** With a lagging backup and a witness that had every write, `recover` kept only what the backup had. It also preferred a stale copy with a sound log to a newer copy,
dropped a log's tail after one failed read, erased the other copy before a new one was made, and then acknowledged writes on one disk.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Each node reported one number, the end of its own log, and only if it had a copy. Any error in applying the tail was taken for the log's end. A group is founded with one voter, which is a quorum.

**Fix.** Each node reports where its copy stands and which stretches of its log it can read. `Remains.Route` finds how far all the logs together take each copy, and the founder fetches those entries.
It fails, and can be repeated, if a read fails or it cannot reach what the operator accepted. A node that is up and does not answer stops the plan. Old copies stay until the new group has all its voters,
and are then set aside. The primary refuses writes, streams and commands until f+1 sites have a copy and every quorum spans f+1 sites (`member/spread.go`).

**Cost.** A recovery reads each log up to three times. Writes resume only once a second copy is made, and never with too few sites. Old copies take disk until an operator removes them. Two new calls between nodes.

**Tests.** `TestRecoverKeepsTheWritesThatOnlyAWitnessHas`, `TestRecoverKeepsWhatASurvivingWitnessHas`, `TestRecoverPrefersTheNewerCopyToTheSounderLog`, `TestRecoverSparesTheOldCopiesUntilThereIsANewOne`,
`TestRecoverKeepsTheLogsTailDespiteOneFailedRead`, `TestACopyThatIsSetAsideKeepsTheLogsTail`, `TestARecoveredServiceAcknowledgesNothingOnOneDisk`, `TestARouteGoesFromLogToLog`.

**Review.** An independent review tried restarts of the founder, entries that do not fit, failing disks, and a recovery in the middle of an upgrade (`TestARecoveryInTheMiddleOfAnUpgradeLosesNothing`).
It found [writes on one copy](a-recovered-service-took-writes-on-one-copy-after-a-restart.md), [entries dropped](recover-dropped-entries-that-it-had-promised.md) and [logs erased](a-witness-log-was-erased-with-acknowledged-writes.md).
