# A killed or refused write stayed in the cache, and reached no copy

**How it showed.** Workers were killed as they wrote to set-user-ID files. The app read each record back, synced, and answered 200. A failover lost 17 of 600.
A write to such a file that got `ENOSPC` did the same with no race, and so did a direct write that the quota cut short.

**Found by.** An independent test of the capture at 60fc4d91.

**Cause.** The kernel sends those writes straight through. It copies the bytes into clean cached pages first, and Linux 7.3 keeps them if the request is withdrawn or refused.
The proof of a cut assumed that a clean page equals the view.

**Fix.** `capture/strays.go`. A refused write makes its range suspect. A withdrawn one leaves a gap in the numbers of the kernel's requests, which makes all of
each set-ID or directly written file suspect. The cut compares the cached pages of those ranges with the view, and takes what differs.

| Not chosen | Why |
|---|---|
| Give up `CAP_HANDLE_KILLPRIV_V2` | Every write would then ask for an extended attribute, and direct writes would keep the fault. |
| Suspect a file when the kernel asks to clear its bits | By reading, a second writer that waits for the file's lock is sent through without asking. |
| Compare such files at every cut | A database with a stray set-group-ID bit would be read whole at each commit. |
| Drop the pages | The app may have read them, and relied on them. |

**Cost.** While such a file is open for writing, each cut makes one more request of the mount. After a kill that withdraws any request, one cut reads all that is cached of those files.
A refused write can put 128 KiB into the overdraft.

**Dropped pages.** The pages are clean, so the kernel can drop them before the next cut, as at a truncation. The app then sees its failed write undone, as every copy does.
So a write to a set-ID file that has no room now falls short at the file's end, and the mount keeps the part within it.
Before the mount answers, it also has the kernel drop all that it has refused, which costs one notification (`TestNothingThatTheAppReadsAfterARefusedWriteVanishes`).

**Left.** A killed write's bytes can still vanish: `TestNothingThatTheAppReadsAfterAKilledWriteVanishes`, which needed at most 36 of its 3,000 kills in 20 runs, and skips itself if none meets its moment. The mount never gets a withdrawn request, and hears neither of a read from the cache nor of a dropped page,
so it has no moment at which to act. Nor can it drop a last page that the writer may have locked.
By reading, older kernels mark the pages as unread instead, which may undo an earlier cached write to the same page that no cut has covered yet.

**Tests.** `TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused`, which is seeded, and `TestACopyHasWhatARefusedWriteLeavesInTheCache`. Each runs with the write log off, on and in `compare` mode.
