# A damaged entry in a running backup's log keeps ending its member (open)

**How it showed.** One bit was flipped in a recent entry. The member then failed every 5 s, 12 times in 40 s, and its log was never replaced. The service stayed at two voters of three.
In a storm in which another voter had lost power just before, the service was down for the 100 s that were watched, with all nodes up. That voter waited to hear from the failing member.
That breaks P12 and P48. No write was lost.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Start three sites 20 ms apart, and send a write of 64 KiB of random bytes.
2. At once, flip one bit of those bytes in the backup's `log/*.wal`. Leave its node running, so that the scrub finds it.
3. Watch `driftwell events` and `status`. If the bit is flipped 8 s later, after a checkpoint, the member fails once and rejoins.

**Cause,** by reading. The next run knows that its log is damaged, but `Group.Uncommitted` still returns the entries after the copy's checkpoint.
`Driver.speculate` reads them, and its error halts the run within milliseconds, before a leader or a recovery can reset the log.

**What to do.** Restart the node. The service was then redundant within 8 s.

**To try.** Return nothing from `Uncommitted` while the log is damaged, or the run has no ID.

**Tests.** None yet.
