# The write log: cuts that do not stop the app

**State: built in part, off, and not yet faster.** `DRIFTWELL_WRITE_LOG=on` or `compare` in a node's environment turns it on, as does
the hidden flag `--write-log`. Nobody but its author has attacked it. [What is left](#what-is-left) says when it may
become the default.

**Problem.** At 6,000 requests/s a write waited 12 ms beyond the network at the median, and 31 at p99.
[Tuning](write-path.md) had stalled, because the gate was shut for half of the time: a cut must flush every written
file until a pass finds nothing, and so needs the app to pause. A prototype in C took the bytes of `write` calls from
an eBPF ring instead, and gave 6.3 and 18 ms. But it lost any `writev`, and any buffer that changed during its call.

## What is built

| Where | What |
|---|---|
| `state/capture/writelog` | Two programs on the raw tracepoints `sys_enter` and `sys_exit`, loaded once for each node, and a ring for each primary's mount. They log `write` and `pwrite64` of up to 64 KiB with their bytes, place, size and times. Of seven other calls they log only the beginning and the end. |
| `writelog/calls.go` | The class of every system call. The containers' filter is a list of refusals, so `Runtime.AllowedCalls` subtracts it from the running kernel's own list. A test fails on any that is left and has no class, and a node then does not load the log. |
| `state/capture/logged.go` | The use of the log in cuts, with its proof: the way into the log, the ways out, exact times, and the quota. |
| `state/capture/dispute.go` | The comparison of the log with writeback. In `compare` mode every cut also flushes the logged files, and a difference fails the mount. |
| `capture/prompt.go`, `primary/pipeline/prompt.go` | **Prompt cuts**, 1 ms apart, which list the running writes and do not wait for them. They leave out disposable files. A cut for readers is tried every 4 ms, which also bounds how often `health` is asked. |

## Decisions

**The kernel's cache stays the truth.** The prototype dropped all writeback of a logged file, and lifted the limit on
dirty pages. A miss was then lost for ever, and a page that was dropped during its call could be read back stale. Here
a page is dropped only if the view already has the same bytes. Any other is stored, and sends its file back to passes.
So the way back needs no protocol, reads need not wait for the log, and the dirty limit, `Hold` and the overdraft work
as before. The price is that each dirty page still crosses FUSE once, in the background.

**The programs keep no state.** The prototype counted running calls in shared memory, and its counters raced. Here a
call has two records, each with a copy of the buffer, and the reader pairs them. A position with no running call is
then a fact about the log. It costs a second copy: a write of 4 KiB to a tmpfs, with the reading of its records, took
3.7 µs on a busy machine.

**Raw tracepoints, and not one for each call.** The kernel skips the latter's programs while a map is being used on
that processor, and allows only 64 on each. The price is two short programs in every system call of the machine, which
has not been measured.

**Asynchronous I/O is refused.** `io_submit` names its files in the app's memory, where they can change after a
program has looked. With the log, `io_setup` fails in every container, as it always has in a tenant's.

**A wrong first rule.** Any writeback beside a running call sent the file back to passes. By reasoning, a database
crosses the dirty limit during its checkpoint, so that would have flushed 16 MiB at the worst moment. It was narrowed,
before it was measured, to writebacks that overlap the call.

**A bug on the way.** The first version crashed every mount that had no log. The package's new tests all had one.

## The risks, each with its test

| Risk | Answer | Test |
|---|---|---|
| A call that is not hooked | Classified, or no log | `TestEveryCallThatAContainerMayMakeIsClassified`, `TestLoadRefusesCallsThatItCannotFollow` |
| Vectored, long, spliced, direct and failed writes; mappings | Passes, until a cut finds the last call plain and the file not mapped | `TestEveryOtherWatchedCallIsOpaque`, `TestWhatCannotBeLoggedGoesByPassesAndComesBack`, `TestAMappedFileGoesByPassesUntilItIsClosed` |
| A full ring | From half full, calls are logged without bytes. A lost record ends the mount's log | `TestARingThatFillsFirstDropsBytesAndThenFails`, `TestALogThatOverflowsLosesNoWrite` |
| The kernel skips a program | Its count is read in every pass, and a change ends the log | `TestNoCallIsMissedAmongThreadsThatPreemptEachOther` sees none. **No test can cause one.** |
| A miss that nothing counts | Writeback mends the view and reports it | `TestAWriteThatTheLogMissedIsFound` |
| A buffer or position that changes; calls that overlap | The two records differ, or interleave: passes | `TestAWriteThatAnotherThreadDisturbsIsCutAsTheKernelHasIt`, `TestRecordsThatDoNotAgreeAreOpaqueOrEndTheLog` |
| Two of the prototype's runs could take no cut | A cut waits 2 ms for a call, then flushes its file and may freeze the app. The prototype's cause is still unproven | `TestLoggedCutsOfAnAppThatNeverPausesAreCrashStates` |
| Times, and the quota | The record has the inode's times. A full state goes by passes | `TestALoggedWriteIsCutInOnePassWithNoWriteback`, `TestLoggedWritesMeetTheQuota` |
| Stale disposable files | Only in prompt cuts, and only under the name that the file has now. This narrows I1 | `TestAPromptCutLeavesOutOnlyWhatIsDisposableNow` |
| Reads wait longer | **Unanswered:** they still do | The figures below |
| A slower failover | The programs are loaded once, and a standby has its ring ready | **Not measured** |
| The licence | The programs declare "Dual BSD/GPL", which the kernel demands | |

With the wait for running calls, the comparison of buffers, the rule for overlaps or the check of the name taken out,
the test of each failed. A first test raced two threads, and failed on a busy machine because they never met. Now the
write waits for the file's lock while it is disturbed.

**One hole is open.** The programs look before and after a call. They miss a change that another thread makes *and
undoes* within it, and the cut then has other bytes than the app. For a buffer, the next writeback mends that. For a
position or a descriptor the log may write to a page that the kernel never dirtied, which nothing mends or reports. A
descriptor that is swapped twice during `mmap` hides the mapping. Such an app races with itself, and harms only its
own state. Reading the pages from the kernel's cache, or a hook inside `write_iter`, would close the hole.

## Measured

**No gain in the whole product has been shown, and the targets of 4 and 13 ms are missed.** `BenchmarkPeak` ran with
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

**Tests that passed, once each.**

- All of package `capture`, with `-write-log on`, with `-write-log compare` and with neither.
- In `compare` mode, before prompt cuts and the narrower rule for writeback: the examples Webdis, Miniflux and WordPress
  through a power loss and a move, and live readers of PHP and of three ways to use SQLite. There was no difference.
  The mounts that were closed in order had logged about 123,000 calls. WordPress's had logged none, so it shows
  nothing. PostgreSQL fell back 222 times in 1,419 calls.
- With the log on: `TestBookingsSurviveTheLossOfThePrimary`, and six seeds of `test/inprocess` with prompt cuts.

## What is left

In this order.

1. **Make it gain, or drop it.** Repeat the rounds on a quiet machine, with a profile. Then add what the prototype had
   and this lacks: encode cuts side by side, and let the self-check reuse its sources; open the gate at the cut's
   instant, before the log is applied; cut during a burst; and copy disposable files by value in quiet cuts.
2. **An attack by somebody else.** Begin with the hole above, `judge` and `adopt` in `logged.go`, and what live readers
   conclude from a prompt cut's locks, which are listed a moment after its instant.
3. **`make soak`, `make promises`, all the examples and `make stock-kernels`,** with `DRIFTWELL_WRITE_LOG=compare` and
   then `on`. The rig fails on a difference, and prints each line about the log, since a node whose log has ended
   passes too. Only one kernel, a 7.3, has ever loaded the programs. arm64 is refused.
4. **Count the writes that a failover leaves in doubt.** Prompt cuts list running writes, so there will be more. Give
   `test/sim` prompt cuts too.
5. **A way back for a log that has ended,** which now lasts until the next mount. One skipped program ends every log
   on the node. By reading, so does a tenant's `sendfile` into a file for its own mount, since the filter hands that
   call to a helper and it has an end with no beginning.
6. **Memory.** Each primary and standby has 16 MiB of ring, which is charged to no tenant. Make it at the first busy
   moment. Loading also decodes all of the kernel's BTF once.
7. **Other stores:** time bbolt, PostgreSQL and plain files. Let calls on different ranges of a file overlap, and log
   vectored writes. A file becomes logged only at a cut, so one that is opened for each request gains nothing.
8. **Before it is the default:** metrics, a line in `doctor`, I1 and the pipeline in ARCHITECTURE.md, the refusal of
   `io_setup` and the licence in the manual, and the changelog.
