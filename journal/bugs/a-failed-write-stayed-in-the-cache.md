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

**Dropped pages.** The pages are clean, so the kernel could drop them before the next cut, as at a truncation. The app then saw bytes vanish that it had read.

- *A refused write.* The mount now takes all of a request that lies within the file, from the overdraft, and refuses only what lies past the end. It tells a request
  that came through the cache from a direct one by the lock owner, which only the latter names. Dropping the refused pages came first, but could not reach a last partial page, nor a thread that read meanwhile.
- *A killed write* (`capture/exposure.go`). The mount hears neither of a read from the cache nor of a dropped page. But a cut can prove that nothing was dropped: every page is still cached,
  and none was read from the mount since the last cut. If it cannot, the mount fails, and the primary starts again from its last commit. No client has heard of the bytes (I2).

| Not chosen | Why |
|---|---|
| Restart after any withdrawn request, beside any set-ID or directly written file | Less code. But a database with `O_DIRECT` would restart whenever some other process was killed with a request in the queue. |
| Count a direct write if its thread has since died | Built, and failed two older tests: a killed worker's `close` withdraws a request too. And on Linux 7.3, 240 kills amid direct writes left no stray. So one counts only after it has fallen short. |
| Take the strays when a truncation arrives | Reclaim and `fadvise` send no request. |

That costs a restart of the primary if any process is killed with a request in the queue, while the app writes to a set-ID file that is not wholly cached, or just after a write has fallen short.
Before Linux 6.5, no file can be shown to be cached. Each read of a mount that has such a file takes one more lock. The time was not measured.

**Two gaps in that proof.** If the kernel forgot the whole file, the next open filled its cache with no read, and the proof passed. Such a filling now counts as a read.
A `chmod`, `chown` or truncation could clear the set-ID bit while a first write waited for the file, which the kernel then sent through with no word. Such a call now exposes a file that is open for writing.
That test checks the exposure, and does not stage the race.

**Left, by reading.** The kernel also sends a direct write through with no word if a store through `mmap` races it. If that write is killed, the cut takes the strays that are still cached, and proves nothing.
We killed 400 direct writers beside a thread that kept storing, on a busy machine, and no bytes vanished. So its expected failure checks only the exposure. To expose every directly written file would bring back the restarts of the table's first row.

**A wrong guess.** To kill a writer while the mount sat on its first request seemed a sure way to make strays. It made none in 180 kills. The test stalls the mount and kills a writer whose request is in the queue.

**Tests.** `TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused`, which is seeded, and `TestACopyHasWhatARefusedWriteLeavesInTheCache`. Each runs with the write log off, on and in `compare` mode.
`TestNothingThatTheAppReadsAfterAKilledWriteVanishes` fails unless eight kills leave strays, for each way of dropping them.

## The proof was taken out again

All that is said above of `capture/exposure.go` describes commits 1627c9df and 8b53dc1a, and no longer the product. The cure for a refused write stays.

The proof passed one whole run of the suite, and failed three tests in another. `TestBackupMatchesPlainDirectoryUnderMemoryPressure` and `TestRareCallsMatchAPlainDirectoryAtEveryCopy` kill the app between its calls,
beside a second process that keeps reading, with little memory. The mount failed in both, with seeds 17241370044699057216 and 7768406716152475829. By reading, the withdrawn request was that reader's, and
an exposed file had lost pages to reclaim. `TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused` met a restart where it allowed none, with seed 11624331079616072637.

Those restarts lose nothing, but the two older tests allow none, and we did not ease them. A cure needs to know that the withdrawn request was a write, or which file it named.

## Open calls

The withdrawn request says nothing, but its thread has spoken before. A write to a set-ID file first asks to clear the bits, and the rest of a direct write follows a short reply.
So the mount keeps that thread's call as open, with its length from `/proc`, until its last bytes arrive (`capture/killed.go`). If a cut finds a withdrawn request, and the thread of an open call has been killed, the primary starts again from its last commit.
A killed reader has no open call, and nor has a writer that dies between its calls (`TestAKillThatLeavesNoStraysRestartsNoPrimary`). That needs no proof about cached pages, which was most of the first cure.

It costs a restart after each such kill, even if the pages are all still cached, and one read in `/proc` for each write to a set-ID file. Neither was timed.
So the two tests that kill such a writer now allow a restart there, and nowhere else. `TestNothingThatTheAppReadsAfterAKilledWriteVanishes` passes.
The restart is a known issue, and `TestAKilledWriteToASetIDFileNeedsNoRestart` keeps both strict checks as expected failures.

**Left, by reading.** Two writes come through the cache with no word before their first request: a direct one that a store races, and one that waits for the file while another call clears its bit.

## The kernel's word

A BPF program at the tracepoint `fuse_request_send` now notes each thread that queues a write through the cache, and the mount removes the note as the request arrives (`capture/unanswered`).
A note that a killed thread has left names such a write exactly, so it needs no word beforehand, and a killed reader or direct writer still restarts nothing.
It needs Linux 6.12 with FUSE built in, and has run only on 7.3. Other kernels have only the open calls.

It begins at a node's first set-ID or `O_DIRECT` file, whose open waits while the kernel's types are read. From then on each FUSE request of the machine runs the program. Neither was timed.
`TestTheKernelTellsOfAKilledWriteThatGaveNoWord` erases the open call of a killed write, and does not stage either race.
