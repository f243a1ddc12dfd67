# Dozing

## The problem

After five idle minutes an app was stopped, and the next request waited for all of its start: about 0.1 s for Quaystall, and many seconds for an ordinary framework.
[A start cannot be made much cheaper](storms.md#what-a-wake-costs), and most of a slow one is the app's own. The floor is one commit: the first response must wait for whatever the start wrote (I2).

## The first design: freeze the app

The idle app was frozen in its control group, with its primary. A read then took 3.7 ms and a write 11.4 ms. The commit before "replica: doze by default, on a fresh start that commits nothing" has it. It could not be the default:

- **It put off what an app saves as it stops,** by twelve hours. [No way was found](bugs/a-dozing-app-had-not-saved.md) to tell from outside that nothing is unsaved.
- **A thaw looks like a hang to the app's own supervisor.** We stopped Gunicorn 20 with two workers for twice its `--timeout`, let it go on, and sent one POST. In 19 of 20 trials it killed a worker, and in 6 that request failed.
  Nobody had tried that while `doze` was an option, so the option was a trap too.

## The design: start it again, and commit nothing

The app is stopped as ever, and its save commits. Then it is started again on the volume's head, **but with no primary**. Nothing can cut what it writes, and its outbound network is held, as an early start's is.
The next request starts a primary, which takes that run over as if it had launched it. To end a doze is to kill the app and roll the head back.

So the log holds exactly what it held under plain sleep, until a request comes. The earlier review had rejected a stop and a new start because some apps delete their save as they load it. That deletion now never commits unless the run serves.
No command waits for a doze, none needs a thaw, and no barrier follows one. The state machine lost its rule that a thaw precedes everything.

| | |
|---|---|
| It is not frozen | An idle process costs almost nothing, and its clocks do not jump. The node instead bounds all dozers' timers to 2% of its processors, from half a minute after each start. |
| A node keeps | Those that are worth most: the start's length, times the service's wakes, over its idle time, for the largest part that it takes of memory, CPU or places. They fit a quarter of the memory while another quarter is free, 48 for each processor, and an eighth of the descriptors. |
| Their starts | Go one at a time, and faster only while processors are idle. One that would be stopped at once is not begun. |
| It ends | After 12 hours, or if the app calls out, exits, or writes over 32 MiB. If that happens in its first minute, that release is not tried again at that node. |
| A tenant's app | Is charged for its CPU, or a doze would be free computing, but not for its memory. It lives on [the loan](early-start.md) that early starts have, and gives way at three quarters of a share of memory, or half of one of processes. |
| An instance | Dozes once it has been woken, since most are used only once. |
| `sleep` under 10 s | Has no doze. Such a spec wants to be rid of the app. |

| Not chosen | Why |
|---|---|
| A real primary that is hidden until the wake | It would save opening the ledger. But the ledger would age by hours with no commit, under queued writes' stamps, and only a guard would keep its cuts out of the log. |
| A standby's early start | It stops at the app's first look at its state, which is where a slow start spends its time. |
| Paging out | A container has no swap, so the kernel can drop only its cached files, which it does by itself. Swap would put secrets on a disk. |

**What it costs.** A start that is never used, at most one for each sleep. The app has a fresh process, so its caches are as cold as after any wake. An app that calls out as it starts gains nothing.
Nor does a service that has slept through a failover or its node's restart, until it has been used once.

## Figures

`-bench 'Doze$'`: 40 copies of Quaystall at one of three nodes, no distance apart, on four cores of a busy machine. One run of each, with 20 requests in each cell.

| | Sleeps | Dozes, as first built | Dozes |
|---|---|---|---|
| The first read: median; worst | 112; 284 ms | 8.3; 18 ms | 4.7; 14 ms |
| The first write | 109; 1,054 ms | 16.5; 31 ms | 8.4; 11 ms |
| The idle node, of a core | 4.7% | 8.2% | 5.1% |

The medians meet the target of 10 ms. Since the first build, a start's writes are flushed as it ends, and an idle dozer has neither its members asked nor its mount probed. Commits also became cheaper between the two runs, and those gains were not told apart.
The Django example, with its worker as a sidecar, takes 1.3 to 1.6 s to start. In two trials by hand its login page came in 37 and 17 ms after a doze, against 10 ms when it was awake. [Storms](storms.md#the-comparison-was-unfair) has 200 wakes at once.

## Tests

`TestAnAppDozesOnlyAfterASleepAndNotForEver` ends the machine's actions in any order, with failures. In `test/inprocess` the app consumes its save as it starts, and `TestASaveOutlivesWhateverEndsADoze`.
`TestAFaultKeepsEveryPromiseThoughTheAppDozes` meets every fault there, under the checker.
`TestADozersStartCountsOnceIfItServesAndOtherwiseNever` counts a real app's starts, through a port with `hold: sync`.
The other tests of sleep have a `sleep` under 10 s. A review ran nine on real nodes, and nearly all in `test/inprocess`, with that threshold at zero. Four failed, since they expect a closed copy or a slow wake. It found [two](bugs/a-dozer-was-taken-for-a-fresh-start.md) [faults](bugs/an-app-was-stopped-for-dozers-scratch.md) by reading.
In one trial by hand, 100 dozers of Quaystall cost their node 13 descriptors, one thread and 0.8 MB each, beside the apps' own memory. It stopped in 2.3 s. A drain of another with 19 left no mount.
