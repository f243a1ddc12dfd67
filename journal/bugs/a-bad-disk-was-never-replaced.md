# A bad disk was never replaced

**How it showed.** One unreadable sector made a backup fail and rejoin for ever. A disk that took 5 s for each write kept its members, and writes stopped. The log's scrub passed over a read that failed.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. That a very slow disk stayed was already a known limit.

**Cause.** Only a member that stayed down was replaced, and each of these came back in time.

**Fix.** A member that keeps failing, has a very slow disk or holds the log back is [unfit](../../docs/reference/placement.md#a-member-that-is-unfit), and is replaced as in a drain.
Taking a failed read for damage was rejected: a disk that is away for a moment would condemn a sound copy, which at f = 0 is the only one.

**Cost.** The leader of a service that is awake asks each member for a report every 5 s.

**Tests.** `TestACopyWithAnUnreadableSectorIsRebuiltOrReplaced`, `TestAVerySlowDiskIsReplaced`, `TestTheScrubReportsALogThatCannotBeRead`, `TestTheScrubOfALogReportsAReadThatFails`, `TestACopyThatHoldsTheLogBackIsReplaced`, `TestAMemberWhoseNodeKeepsCrashingIsReplaced`, `TestAServiceOutlivesFaultsThatAreNeverMended`.

**Review.** An independent review made every disk slow, which moves nothing (`TestAServiceStaysWhereItIsWhileEveryDiskIsSlow`). It found that a sleeping service kept an unfit member, and forgot between wakings which nodes to avoid.
Its leader now asks the members at each scrub, which is at most every 15 s, and remembers for its whole term (`TestTheUnfitMemberOfASleepingServiceIsReplaced`).
Another review ran `TestAServiceOutlivesFaultsThatAreNeverMended` with no member ever unfit, and with no handover from a full disk. It failed both times.
