# The write log: cuts that do not stop the app

**State: on by default.** It takes a write's excess from 9.4 / 30 ms (p50 / p99) to 6.5 / 19. That misses
the targets of 4 and 13. Reads wait as long as without it, and the node's CPU is the same. `DRIFTWELL_WRITE_LOG` in a node's
environment sets [its mode](../docs/reference/nodes.md#the-write-log), as does the flag `--write-log`.

**Problem.** At 6,000 requests/s a write waited 12 ms beyond the network at the median, and 31 at p99.
[Tuning](write-path.md) had stalled, because the gate was shut for half of the time: a cut must flush every written
file until a pass finds nothing, and so needs the app to pause. A prototype in C took the bytes of `write` calls from
an eBPF ring instead, and gave 6.3 and 18 ms. But it lost any `writev`, and any buffer that changed during its call.

## What is built

| Where | What |
|---|---|
| `state/capture/writelog` | Programs that are loaded once for each node, and a ring for each busy primary's mount. One runs on the raw tracepoint `iomap_iter`, and logs each cached write of up to 64 KiB with its place, size and times, and with its bytes from the file's own pages. Another counts faults on shared mappings. |
| `state/capture/logged.go` | The use of the log in cuts, with its proof: the way into the log, the ways out, exact times, and the quota. |
| `capture/logstate.go` | When a mount has a log: from its 24th cut in 3 s, until it is idle or the log is of no use. The programs are attached only while some log is open. |
| `capture/audit.go`, `dispute.go` | The comparison of the log with writeback. In `compare` mode every cut also flushes the logged files, and a difference fails the mount. |
| `capture/sweep.go` | Each cut starts the writeback of a few pages of a logged file. |
| `capture/prompt.go`, `primary/pipeline/prompt.go` | **Prompt cuts**, during a burst, which list the running writes and do not wait for them. They leave out small disposable files, which other cuts copy by value. At first they released no response; [now they do](prompt-responses.md). |
| `primary/ship.go` | Up to three cuts are encoded at once, each while `health` is asked about it. This needs no log. |

## Where the bytes come from

**The first design watched system calls, and could not be made sound.** Programs on `sys_enter` and `sys_exit` copied
the app's buffer before and after each call, and trusted it if the copies agreed. They missed a change that another
thread made *and undid* within the call. An app saved a table of 4 KiB while a thread moved one gauge in it between 0
and 1, read the file back, and responded with its checksum. After a power loss the next primary had another byte in 3
of 20 tries. The descriptor and the file position had the same hole.

| Option | Verdict |
|---|---|
| The flusher reads back what the log has written, at each cut | Not built. It costs a round trip, and cannot find a write that went to another file or place. |
| `sys_exit` copies from the file's pages | Not built. It mends the buffer, but still takes the file and the place from what the app can change. |
| `fexit` on FUSE's write | Not tried: the test machine had refused such programs before. |
| **The tracepoint `iomap_iter`, and the file's pages** | Built. The kernel passes it at both ends of every cached write, with the file locked, and names the inode and the range itself. |

`TestAWriteThatAnotherThreadDisturbsIsCutAsTheKernelHasIt` races a write in five ways. In three runs of the first design,
the buffer failed it three times, the position three times and the descriptor twice. The new design passes.

It also deleted the list of all system calls with their classes, the inspection of `io_submit`, and the rule for calls
that overlap. `writev`, `splice`, `O_DSYNC` and asynchronous writes are now logged like any other. No program runs in
other system calls, where three nodes' programs had taken 22% of the app's samples in a profile.

**The price is Linux 6.17,** in which FUSE began to write through iomap. Older kernels go by passes. A file is logged only
after the log has shown a whole write to it, so a kernel that writes in some other way loses speed and nothing else.

- **A page's address** is its `struct page`, scaled, plus a constant that changes at each boot. The test machine's kernel was
  built with no symbols for data and no `/proc/kcore`. So `locatePages` works it out from the node's own top page table.
- **Mappings** are no longer seen as they are made. Each pass reads the inode's count of shared mappings, and a count of
  faults catches one that has come and gone. Faults alone would not do, since `mm_filemap_map_pages` fires after the page is mapped.

## Decisions

**The kernel's cache stays the truth.** The prototype dropped all writeback of a logged file, and lifted the limit on
dirty pages. A miss was then lost for ever, and a page that was dropped during its call could be read back stale. Here
a page is dropped only if the view already has the same bytes. Any other is stored, and sends its file back to passes,
unless the log has rewritten that page within 20 ms, so that the kernel must send it again.
So the way back needs no protocol, reads need not wait for the log, and the dirty limit, `Hold` and the overdraft work
as before. The price is that each dirty page still crosses FUSE once, in the background.

**The programs keep no state.** The prototype counted running calls in shared memory, and its counters raced. Here a
call has two records, and the reader pairs them. A position with no running call is then a fact about the log.
A write of 4 KiB to a FUSE mount, with the reading of its records, took 3.3 to 3.7 µs on a busy machine.

**Raw tracepoints.** The kernel skips the programs of the other kind while a map is being used on that processor.

**A log can begin beneath a running app.** It may lack the beginning of a write that is still running. But that write has
its file locked, so it has ended by the time that the log has all of a later one. The first design had to freeze the app.

**A wrong first rule.** Any writeback beside a running call sent the file back to passes. By reasoning, a database
crosses the dirty limit during its checkpoint, so that would have flushed 16 MiB at the worst moment. It was narrowed,
before it was measured, to writebacks that overlap the call.

**A bug on the way.** The first version crashed every mount that had no log. The package's new tests all had one.

## The risks, each with its test

| Risk | Answer | Test |
|---|---|---|
| A call that is not hooked | The hook is beneath all calls | `TestAWriteIsLoggedWhicheverCallMakesIt`, `TestAFileStaysLoggedWhicheverCallWritesToIt` |
| Long, direct and failed writes; mappings | Passes, until a cut finds the last call plain and the file not mapped | `TestAMappingIsNoticedEvenAfterItHasGone`, `TestWhatCannotBeLoggedGoesByPassesAndComesBack`, `TestAMappedFileGoesByPassesUntilItIsClosed` |
| A full ring | From half full, calls are logged without bytes. After a lost record the log rests, and then comes back | `TestARingThatFillsFirstDropsBytesAndThenFails`, `TestALogThatOverflowsLosesNoWrite` |
| The kernel skips a program | Its count is read in every pass, and a change is a lost record | `TestNoCallIsMissedAmongThreadsThatPreemptEachOther` sees none. **No test can cause one.** |
| A miss that nothing counts | Writeback mends the view and reports it | `TestAWriteThatTheLogMissedIsFound` |
| A buffer or position that changes; calls that overlap | The log reads neither, and the kernel has the file locked | `TestAWriteThatAnotherThreadDisturbsIsCutAsTheKernelHasIt`, `TestRecordsThatDoNotAgreeAreOpaqueOrEndTheLog` |
| Two of the prototype's runs could take no cut | A cut waits 12 ms for a call, and then freezes the app. The prototype's cause is still unproven | `TestLoggedCutsOfAnAppThatNeverPausesAreCrashStates` |
| Times, and the quota | The record has the inode's times. A full state goes by passes | `TestALoggedWriteIsCutInOnePassWithNoWriteback`, `TestLoggedWritesMeetTheQuota` |
| Stale disposable files | Only in prompt cuts, and only under the name that the file has now. This narrows I1 | `TestAPromptCutLeavesOutOnlyWhatIsDisposableNow` |
| Reads wait longer | No response leaves with a cut that readers cannot be shown | `TestAPromptCutListsTheRunningWritesAndRevealsNothing` |
| A slower failover | A new primary starts without a log, and opens one in the background | `TestAMountHasALogOnlyWhileItIsBusy` |
| The licence | The programs declare "Dual BSD/GPL", which the kernel demands | |

With the wait for running calls, the comparison of buffers, the rule for overlaps or the check of the name taken out,
the test of each failed. A first test raced two threads, and failed on a busy machine because they never met. Now the
write waits for the file's lock while it is disturbed.

A call that fails or is killed can move a file's times with no record in the log. So [cuts ask the kernel for those](bugs/a-killed-call-moved-times-that-no-copy-got.md).

## An attack on the second design

It changed no byte of a file that holds data. It found [three faults](bugs/a-copy-of-a-disposable-file-undid-its-truncation.md) in what
a pass reads after its instant: the copies of disposable files, and the locks. `compare` mode checks neither.
A copy is now read twice. Only stores that are made and undone in step with both reads could still tear it.

| What held | Count |
|---|---|
| Threads that race writes with truncation, holes, direct and faulting writes, mappings, renames, set-ID bits and extended attributes | Over 6,000 comparisons with what the app saw |
| A check of each prompt cut for a state that `kill -9` could leave, with 22 ways to write, constant reclaim, or the log closing, reopening and restarting | 5,438 cuts, and 245,000 logged writes |
| Power losses under load, with live readers and linearizable reads, or with a tenant's sidecar, and with `exec` | 20, among 17,845 acknowledged writes. One write was in doubt |
| A program altered to find no tracepoint, no write or no page | Each went by passes |

No page was forced to migrate, and large folios were not tried.

## The stalls

At 8 GiB on separate machines, the first design [made the p99 of reads and writes worse](main-job.md#the-reference-day-at-linearizable-with-the-write-log-on).

**The stall is SQLite's checkpoint, and it waits for nothing but a processor.** A trace at 3 GiB showed about 750 `pread`s and
`pwrite`s in each, of which no write took over 1.6 ms, and one `ftruncate` of about 0.4 ms. So the guesses of cold pages, writeback and
throttling were wrong. The log made it longer in three ways.

- Its program was half of each `pwrite`, mostly in calls of helpers. It now copies each of the kernel's structures once. A logged write of a
  page, with the reading of its records, went from 3.3–3.7 µs to 2.6–2.7.
- Each prompt cut began a sweep, whose writeback moved the log's position and so spoiled the next cut's passes. The app was frozen 1 to 7 times
  in 5 s. Only usual cuts now sweep, and opening a log needs no freeze. There was one in 40 s.
- 700 cuts a second took processors from it.

**Reads waited because responses left with prompt cuts.** A linearizable read must show every acknowledged write, and readers are shown only
quiet cuts. So a write that was acknowledged just before a checkpoint held up all reads until after it. Now responses wait for a usual cut,
as they do without the log. Prompt cuts remain for bursts, and `Pipeline.Revealed` leaves their versions out of what a read needs.

These are from a quiet virtual machine of 32 cores, with 8 for each node, 2 GiB and `BenchmarkPeak`'s load. The settings took turns within each
run, for 5 to 7 s in all. Three runs were at `session` and three at `linearizable`, where reads include a round trip of 10 ms. All passed the checker and `verify`.

| Ranges, in ms | Write's excess, p50 | p99 | Read's p99, `session` | `linearizable` | Cuts/s | Node + flusher, µs a request |
|---|---|---|---|---|---|---|
| No log | 10.2–13.0 | 31–38 | 6.8–7.9 | 17.1–17.6 | 120–166 | 562–640 |
| Responses in prompt cuts | 5.8–7.2 | 19–25 | 8.6–10.4 | **22.5–26.7** | 663–738 | 594–674 |
| Responses only in usual cuts | 7.3–8.8 | 22–26 | 7.8–9.1 | 16.1–17.4 | 289–327 | 587–655 |
| That, with no cuts in bursts, and the gate open for 0.5 ms, not 1.5 | 7.3–9.5 | 25–32 | 6.8–8.6 | 16.8–18.5 | 290–380 | 598–653 |

The second table has all the changes above, and a cheaper encoder in every row. The first figure of each pair is from five calm runs, and the second from one on a noisy host.

| | Write's excess, p50 | p99 | Read's p99, `session` | `linearizable` | Cuts/s | Node + flusher |
|---|---|---|---|---|---|---|
| No log | 8.7–9.9; 13.5 | 27.7–30.4; 41.5 | 5.2–6.5 | 16.6–17.1; 18.0 | 165–186 | 516–575 |
| **Kept** | **6.1–6.6; 8.6** | **17.4–20.5; 27.8** | 5.9–6.2 | 16.3; 19.0 | 327–356 | 524–586 |
| Waiting writes follow a burst into the app | 5.8–7.2; 8.5 | 19.0–23.1; 26.8 | 6.3–7.3 | 16.0–16.2; 17.6 | 296–364 | 525–586 |
| That, with the gate open for 2.5 ms | 6.6–7.5; 8.8 | 18.9–20.9; 28.4 | 5.7–7.4 | 15.9–16.5; 17.6 | 254–277 | 495–562 |

A `session` read's median is 0.1 ms longer with the log, and a replica's node takes up to a quarter more CPU. The third row was meant to spare the
backlog one cut. The commit "pipeline: keep the gate shut through a burst" removed it.

**The checkpoint is still not as quick as on a bare directory.** A write's p99 in the app is 7.5 to 7.9 ms, against 9.5 to 10.6 without the log, and the
bare app's was 3 to 4 in earlier runs. Nothing here ran at 8 GiB, or on separate machines.

**The highest write rate may be lower.** In two pairs of floods, with all nodes on four crowded cores, the log made 1,956 and 1,614 writes a second
against 2,606 and 1,665. It took 111 to 131 cuts a second, against 17. That needs a quiet machine.

## Measured with the first design

A virtual machine of 32 cores ran `BenchmarkPeak`'s load, with a temporary patch that timed stages and switched settings
every 3 s. Each cell has three runs, in ms. Every run passed the checker and `verify`. None was at 8 GB.

| 1 GiB, before the sweep | Write's excess, p50 | p99 | Read's p99 | Cuts/s | Node + flusher, µs a request | Shipped |
|---|---|---|---|---|---|---|
| No log | 13.9, 12.3, 12.1 | 36.5, 34.6, 35.6 | 6.5, 6.2, 6.8 | 120 | 717, 672, 671 | 1/47 |
| **Log, cuts 1 ms apart** | **8.1, 6.8, 7.1** | **23.6, 18.8, 20.8** | 9.8, 7.5, 8.2 | 610 | 789, 740, 741 | 1/48 |
| 0.4 ms apart | 7.2, 5.8, 6.5 | 22.9, 24.9, 20.5 | 9.3, 7.5, 8.3 | 940 | 826, 767, 813 | 1/44 |
| and a quiet cut due after 2 ms, not 4 | 7.9, 6.5, 7.5 | 26.1, 19.9, 24.4 | 7.9, 6.5, 7.2 | 810 | 819, 761, 802 | 1/46 |
| or after 8 ms | 6.6, 5.7, 6.6 | 18.6, 19.0, 38.0 | 8.8, 8.1, 9.4 | 970 | 825, 759, 833 | 1/44 |

The product's 0.75 ms lies between two rows, and leaves a margin above 1/40. A backup's node takes 182 µs a request, against 120.
Timer slack of 1 µs, twelve threads, and parts of 12 blocks gained nothing.

**Why the first version gained nothing.** Every guess below was wrong or minor. SQLite calls `ftruncate` on its database
at the end of each checkpoint, to the size that it has already. That sent the file back to passes, and the next cut
flushed all of the checkpoint's pages. Counting fallbacks by their caller showed it at once: 25 in 25 checkpoints.

| By itself, at 512 MiB | Without it, p50 | With it |
|---|---|---|
| Prompt cuts | 10.4, 9.8, 8.4; reads' p99 6.3 to 7.0 | 7.3, 6.9, 6.4; reads' p99 8.6 to 10.0 |
| Cuts during a burst | 7.0, 7.6, 7.1; p99 54, 24, 78 | 6.8, 7.5, 7.3; p99 23, 25, 24 |
| The log and copied disposable files: a quiet cut with `health` (1 GiB) | 3.0, 2.7, 2.6 | 1.2, 1.1, 1.1 |
| Encoding beside `health`, with no log: from seal to proposal (1 GiB) | about 3.7, the sum of the two | 2.4, 2.3, 2.2 |

Thirty seconds into each run, p99 rose to between 32 and 60 ms. That is when the kernel writes back old dirty pages, all at once.
The sweep is meant to end that. **Its gain is not shown,** because the host was overloaded during its three runs.

**Where the 7 ms go,** at the median: the client and the gateway about 1, the app 1.0, waiting for the next cut about 1, the
cut 0.2 (1.1 if it is quiet), encoding 0.9, and the commit 1.9 beyond its round trip, of which the disk's sync is 0.7. A
read that only passes through the node takes 1.6 ms on this machine. **The p99 is SQLite's checkpoint,** which keeps the app's
one writer for 9.5 ms, and the backlog behind it. The sync's own p99 is 3 to 4 ms.

**The highest write rate does not rise.** With 8 cores for each node, the one calm pair made 2,892 writes a second without
the log and 2,806 with it. 16,000 requests/s was not tried.

**What failed.**

- The self-check reused the blocks that the search had read. It then no longer noticed a wrong source, as
  `TestAWrongDeltaIsReplacedByPlainBytes` showed, so that was dropped.
- Large cuts were encoded side by side too. A flood on a narrow link then took 680 MiB, against 592 without.
- With a rollback journal, prompt cuts flushed and shipped the journal: 120 writes a second against 160, on an overloaded
  machine. Now each prompt cut that has to flush doubles a pause in them.
- The gate still opens only after the seal. A prompt cut keeps it shut for 0.2 ms, which leaves too little to gain.
- A dispute took the log's mtime from the view after an old writeback had replaced it, and blamed the log
  (`TestAnOldWritebackIsNoDifference`).

### The first version

`BenchmarkPeak` ran with
`-state-mib 512 -third-copy=false -bare=false -length 12s` on a virtual machine of 32 cores, in three rounds. Its host
was overloaded: "stolen" is how long its processors waited for the host's. So the rounds say little, and must be
repeated. "Log only" is ebf0b48f with `CanCutPromptly` always false. Every run passed the checker and `verify`.

| Round | Build | Stolen, s | Write's excess p50 / p99, ms | Read's p99 | Cuts/s | Node + flusher, µs a request |
|---|---|---|---|---|---|---|
| 1 | Before (ebd38bb6) | 203, with the seeding | 50.5 / 118.6 | 29.4 | 34 | 695 + 36 |
| | Log only | 158 for both | 51.8 / 127.7 | 31.0 | 32 | 704 + 20 |
| | Log and prompt cuts | | 12.4 / 53.5 | 14.3 | 310 | 661 + 40 |
| 2 | Before | 0.2 | **11.2 / 29.2** | 5.7 | 162 | 566 + 44 |
| | Log only | 8 for both | 16.6 / 46.4 | 7.2 | 95 | 632 + 33 |
| | Log and prompt cuts | | 13.9 / 46.3 | 16.0 | 273 | 698 + 38 |
| 3 | Before | 80 | 33.5 / 71.8 | 14.8 | 51 | 625 + 35 |
| | Log only | 169 for both | 53.3 / 108.2 | 19.7 | 30 | 657 + 19 |
| | Log and prompt cuts | | 32.1 / 82.1 | 22.2 | 141 | 695 + 31 |

In the calmest round both builds were slower than before. The log by itself was slower in all three. Prompt cuts won
some of that back, and made reads' p99 worse in two rounds. The node's CPU did not fall. These are guesses at why, none
of them profiled: the log is applied while the gate is shut, where early writeback used to run beside the app; a longer
seal adds slack; pages cross FUSE all the same; and cuts still queue for one encoder, which the prototype's did not.

The mechanism by itself does gain. In `BenchmarkScatteredWrites`, an app writes 200 scattered pages before each of 400
cuts. This is one run, on three shared cores, and nothing starts writeback early, as a primary would.

| | The cut, p50 / p99, ms | The app's 200 writes | Fallbacks |
|---|---|---|---|
| Passes | 15.3 / 20.2 | 1.2 / 2.3 | |
| Log | 0.55 / 5.9 | 1.9 / 5.0 | 1 |

## Tests that the first design passed, once each

- In `compare` mode, with no difference: two rounds of the soak; all 13 cases of the examples through a power loss and a
  move, with Redis, SQLite, PostgreSQL and MariaDB; readers of 14 ordinary stores; and PostgreSQL at its quota.
  PostgreSQL fell back 488 times in 2,049 calls.
- On Debian's Linux 6.1 and 6.12, under emulation, 28 of the log's 30 tests. `TestAWriteThatTheLogMissedIsFound` failed
  on 6.1, where it did not wait for its writeback. The test of an app that never pauses was stopped unfinished on both,
  after some minutes, and now takes 10 cuts there and not 400. Both then passed on 6.1.

## What is left

1. In `compare` mode the present design has passed two rounds of the soak and twenty short ones, of which CI now plays four, and Redis, SQLite, PostgreSQL and MariaDB through a power loss
   and a move. Run **all of `make soak` and `make promises`** with `DRIFTWELL_WRITE_LOG=compare` and then `always`. The rig fails on a difference.
   It has run on one kernel only, a 7.3 without preemption. arm64 has no log.
2. Prompt cuts [now release responses](prompt-responses.md), and `test/sim` takes them.
3. **A day at 8 GiB** on separate machines.
4. **Other stores.** In one pair of runs on six crowded cores, bbolt made 1,139 bookings a second without the log and 1,201
   with it, and a rollback journal 430 and 450. PostgreSQL and plain files have not been timed.
   A mapped file, or one that is opened for each request, gains nothing.
5. **CPU.** Encode by call, and name a page that an earlier call wrote.

The history keeps the timers of stages, at 3b3762de.
