# Stopping an app, and when not to

## The problem

In a trial of real apps, Mosquitto lost all 100 of its retained messages at a planned move, and again at sleep. It saves on SIGTERM, and the default stop was SIGKILL.
Sleep also killed a job that was still working, since only requests and changed files counted as use.

## Whom to wait for

Docker sends the stop signal and waits ten seconds for everybody. Here writes are held meanwhile, so ten seconds for each Python or shell entry point would have been the common case.
The kernel drops a signal for process 1 unless that has a handler, or its first thread has blocked the signal. `container/stop.go` asks the same question of `/proc`.

| Option | Why it is not enough |
|---|---|
| Look only for a handler | tini and dumb-init have none. They block the signal and call `sigwait`. |
| Look at the blocked signals too | Inside `sigwait` the awaited signals show as unblocked, so the current system call is read as well. A thread that has just been woken shows neither, so a running one is looked at again. |
| Look after the signal, and kill if the handler has gone | Node's `process.once` removes the handler as it begins to save. |
| Look only before | Node has a handler even if the program has none. It raises the signal again, which process 1 survives. A tracepoint now counts that raise. |
| Kill after any such raise | Uvicorn raises the signal too when it has shut down, and under Docker goes on to run the app's exit handlers. Node's handler differs in having `SA_RESETHAND`, which a second tracepoint sees. |

A program that ends its handler with `kill(getpid())` still gets its whole grace: the tracepoint cannot tell that from passing the signal to a child.

## Specs that are stored

A stored spec has every default filled in, and so would have kept the kill until its next deploy. But those services are the ones that lose data.
The previous release refused `0s`, so a stored zero always means that the key was left out, and now gives ten seconds. `0s` is stored as -1 ns, which the previous release keeps, and takes for no grace.

## What a move costs

The longest gap between two writes of Quaystall during a planned move, with the example's own spec. Three sites were 20 ms apart, and eight clients at the third sent about 110 writes a second.
Each run had eight moves. The two programs ran alternately, on four cores of a busy machine.

| | Median of each run, ms | Worst, ms |
|---|---|---|
| eb61d048, which kills | 76, 86, 84 | 142 |
| The default grace | 108, 102, 93 | 125 |
| `stop_grace: 0s`, one run | 84 | 107 |

That is about one more round trip to the quorum, for the commit of what the app saved.

The first try cost a round trip to the next primary as well, and `TestAMoveAcrossAnOceanStopsWritesForTwoRoundTripsAtMost` failed: 519 ms against 289. After a grace, the old primary waited to hear that
the whole log had arrived, for the sake of a large dump on a narrow link. It now does so only if the app saved more than 64 KiB, or if its last offer came to nothing:
without that exception [a move over a narrow link never ended](bugs/a-move-behind-a-small-save-never-ended.md).

## When the quorum stops too

A save needs a quorum, so [a voter that may be needed stays until it has committed](bugs/a-stop-of-all-nodes-lost-the-save.md).

## What is work

| Option | |
|---|---|
| Any CPU at all | Nothing would sleep. Over 15 idle seconds PostgreSQL 15 used 0.07% of a CPU, Redis 7 used 0.20%, and Node with a 100 ms timer 0.21%. |
| A busy second counts as a use | One garbage collection a minute would keep an app awake for ever. |
| The rate in the last second | A job would be killed between two bursts. |
| Credit for use, which drains at 2% of a CPU and is capped at `sleep` | Chosen. It only puts sleep off, and any lower average runs out. Outbound bytes earn credit in the same way. |

A job may also only wait, as `curl` does. Any new process would be too wide a rule, since PostgreSQL, PHP-FPM and Apache fork workers that stay. So only a process that has executed a program counts, and only if it was not there when the app became healthy.
`while sleep 60` always has such a process, so sleep waits only for those that are running when it falls due. A helper that never exits, such as a headless browser, costs an hour.
A thread that waits cannot be told from a timer. It gets the stop signal and its grace.

**Tests.** `TestStopWaitsOnlyForAnAppThatCanReceiveItsSignal`, `TestWhatContainersWriteAsTheyStopIsSaved`, `TestSleepWaitsForJobsAndNotForTimers`, `TestSleepWaitsForAJobThatChangesNoFile`.
