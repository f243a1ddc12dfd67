# A job's time was skipped if a crashed primary was elected again

**Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** with its replica down, the primary's node was killed just before a daily job's time, and started a second after it. The job did not run, and nothing said so.

**Cause:** there were two. Each restart that a group committed began a new epoch, as if it might have lost claims. And only a claim wrote the epoch into the book, so before a job's first run each process took its own start for the epoch's.

**Fix:** the configuration records which restarts rest only on memos and proofs, and those begin no epoch. A primary that is awake commits a new epoch at once.

**Cost:** a field in the group's configuration and one in the memo, from cluster version 4, and one commit in each epoch.
If most voters lose power, a missed time is still skipped, though one has stayed up: their disks may be old, and to repeat a time is worse.
By reading, a member that recovers, and then reboots cleanly before its restart commits, forgets its doubt.

**Test:** `TestATimeThatACrashMissesRunsLateUnlessADiskMayBeOld`, `TestAFirstTimeThatFallsInARestartRunsLate`, `TestOnlyARestartOnTrustIsDoubtful`.
