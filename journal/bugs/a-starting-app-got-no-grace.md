# An app that was still starting got no `stop_grace`

**How it showed.** An app saves its sessions at SIGTERM, and loads and removes that file as it starts, as Tomcat does. With a start of 5 s, the documented rolling restart lost them every time, with no fault.

**Found by.** A tester of the core.

**Cause.** A planned stop signalled only a healthy app. One that was starting was killed, after a last cut had committed the removal. `nodes --wait` returned as soon as the next primary
was elected, so the loop stopped that node in the middle of the start.

**Fix.** A move, a deploy and a shutdown wait for the start of an app with a `stop_grace`, as they do for a long write, and give way to the same things. A signal alone would not do:
many apps install their handler last, and one that has loaded half would save half. A start that is not waited for gets the signal and the whole grace all the same.
`nodes --wait` waits for each service's start once, for ten minutes in all, which also protects an upgrade from nodes that have the bug. A service never began to fall asleep during a start,
and now a second try at sleep, after one was called off, waits for the start too. No test shows that case.

Two siblings went with it. Sidecars that were running got no signal while a later container was still to start. And a stop that came between two runs did not keep the next from being launched.

**Cost.** Such a stop takes longer by the rest of the start, up to `limits.start_timeout`. At a shutdown that falls within the minute that it has for long writes.
A deploy that is meant to replace an app whose first start hangs waits for all of that timeout.
An app that keeps failing is handed over up to twice its grace later.

**What is left.** A start is not waited for after a run has failed, or a deploy could not promptly replace an app that hangs. Nor is it beyond a shutdown's minute.
An app that cannot save in the middle of its start then loses what it has consumed, as it would in a crash.

**An attempt at that.** We built this in 37 lines: a primary takes no background cut until its app is healthy, and a shutdown that gives up on such a start drops it.
A start that has written 384 KiB is cut as before, since a migration would otherwise become one cut of any size. We ended a start of three minutes in three ways, in virtual time. Without the change, each lost the save.

| The start ends by | It has written almost nothing | It has written 1 MiB |
|---|---|---|
| a shutdown | kept | lost |
| a power cut | kept | lost |
| the app's own crash | lost | lost |

So it cures only small starts, and the starts that outlast a shutdown's minute are unlikely to be small. After its own crash the app starts again on the same files, and to undo those would also undo a long recovery's progress.
It also took the signal and the grace from a start that is cut short, which `TestAShutdownWaitsForAStartOnlyAsLongAsItsUnitAllows` requires.
By reading, it would change every start of every app: a crash would repeat all that the start had done outside, and not just its last 50 ms. It was not kept.

**Tests.** `TestAPlannedStopLetsAnAppThatHasCalledOutFinishStarting`, `TestAShutdownWaitsForAStartOnlyAsLongAsItsUnitAllows`, `TestAnAppThatIsStillStartingKeepsAllOfItsGrace`,
`TestAStopBetweenTwoRunsHoldsBackTheNext`, `TestStopSignalsTheSidecarsThatHaveStartedAndStartsNoOther` and `TestKioskKeepsItsSessionsThoughItsNodeStopsWhileItLoadsThem`.
`TestSleepLetsAnAppWithAGraceFinishStarting` passed before the fix too.

Since 0.5.0 [a start commits only when it ends](../uncut-starts.md), and these waits are only for one that has made a call.
