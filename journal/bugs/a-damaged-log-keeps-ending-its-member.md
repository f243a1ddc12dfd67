# A damaged entry in a running backup's log kept ending its member

**How it showed.** One bit was flipped in a recent entry. The member then failed every 5 s, 12 times in 40 s, and its log was never replaced. The service stayed at two voters of three.
In a storm in which another voter had lost power just before, the service was down for the 100 s that were watched, with all nodes up. That voter waited to hear from the failing member.
That breaks P12 and P48. No write was lost.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Start three sites 20 ms apart, and send a write of 64 KiB of random bytes.
2. At once, flip one bit of those bytes in the backup's `log/*.wal`. Leave its node running, so that the scrub finds it.
3. Watch `driftwell events` and `status`. If the bit is flipped 8 s later, after a checkpoint, the member fails once and rejoins.

**Cause.** The next run knew that its log was damaged, but `Group.Uncommitted` still returned the entries after the copy's checkpoint.
`Driver.speculate` read them, and its error halted the run before a leader or a recovery could reset the log.

**Fix.** `Uncommitted` returns nothing while the log is damaged. That costs nothing.

**Test.** `TestABackupRejoinsThoughItsLogIsDamagedAfterItsCheckpoint`.
