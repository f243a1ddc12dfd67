# A lost backup fills the witness's disk, and the service stops (open)

**How it showed.** One killed backup stopped a service of 8 MiB, for reads too, though its witness had had 800 MiB free. That breaks P47.
With the backup back, the witness stayed full and out of the group, which breaks P48.

1. Start three sites, with disks of 6 GiB at `a` and `b`, and 1 GiB at `c`. Put `b` 2 ms from `a`, and `c` 20 ms from both.
2. Deploy at `a`, with `placement: manual` and the default limits, an app that overwrites 1 MiB of an 8 MiB file with random bytes in each write. `c` is the witness.
3. Run `dev kill b`, and send 25 writes a second.
4. After some 800 writes, or 33 s, `c` has under 128 MiB free and records `member-failed`. `status` says "no quorum", and points to `recover`.
5. Run `dev start b`. The service serves again, but 45 s later `c` is still full and out.

That happened in two runs of two. Without the kill the service stayed redundant. With the kill and `limits.log: 128MiB`, the witness got a copy and the service went on.

**Found by.** An independent test of the core under faults, at 60fc4d91.

**Cause.** No log is truncated while fewer than f+1 copies take checkpoints. A lost copy is replaced after a minute, or after 10 s if the log is filling.
But `Budget.Filling` in `internal/replica/diskspace` compares the log only with `limits.log`, and is true from 1.5 GiB. Writes are refused from 2 GiB.
The members' free disk counts only in `extendLog`, once `CannotRepair` holds, and a copy that has been away for under a minute does not count as lost.
So a voter with under 2 GiB free can be filled first. At 40 MB/s, 2 GiB take under a minute. `newRun` then refuses to start its member, which alone could truncate the log.

**To try.** Bound the log by the least `LogCapacity` of the voters at all times, and call it filling while the smallest still has room for a copy.
Let a member start below the floor, far enough to truncate its log.

**Tests.** None yet.
