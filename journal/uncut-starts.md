# A start commits only when it ends

## The problem

An app such as Tomcat saves its sessions as it stops, and loads and removes that file as it starts. The removal committed within 50 ms. If the start was then cut short, by a power cut or by a shutdown that
had waited its minute, the next primary found no save. [Waiting for the start](bugs/a-starting-app-got-no-grace.md) covered only planned stops, and made them slow.

## The design

While an app starts, its writes ask for no cut (`replica/primary/commit/start.go`). They commit when it is healthy, or has ended. A failover before that finds the state as it was before the start.
A move or a shutdown no longer waits for such a start. Its drain takes no last cut, and the app is killed with no signal, since nothing that it wrote is kept. If the move fails, the start just goes on.

We chose that over making every start a trial start, in which no cut at all is taken. A crashed run's last responses, a call and a job's record all need a cut during a start, and each would have needed an exception.
Here anything that waits still gets its cut, so I2 and I3 are as they were. These are the cases:

| What meets a start | What happens |
|---|---|
| A call to `uses` or the outside | It has the start cut, since [it must rest on committed state](outbound-calls.md). If that cut is not empty, a planned stop waits for the start as before. So those waits could not be deleted. |
| A sync, with `hold: sync` | It asks for no cut. No port is open yet, and one commit pays for all as the app becomes healthy. |
| A deploy, `stop` or `restart` | Its record waits for the start to end, unless the one before it hung. Otherwise that record's cut would commit the start. |
| A long recovery | The blocks are on disk, and not in memory. From 64 MiB on, each time that they double, the members are asked for room for twice as many. If one lacks it, the start is cut as it goes. |
| The app's own exit | What it wrote commits, and the next run starts on that, as on one server. |
| `limits.start_timeout` | Such a start [is undone](#a-start-that-runs-out-of-time). |

This table was not complete, and [the rule has since been reversed](#who-may-cut-a-start).

An [earlier attempt](bugs/a-starting-app-got-no-grace.md) gave up at 384 KiB, and so cured only small starts. Its fear that a crash would repeat a start's outside effects is gone, now that each call commits.

## A start that runs out of time

At first a kill at `start_timeout` committed too. But one server would not have killed that start, so a stalled machine cost an app its save. Now the primary ends, which undoes the start, and the next one inherits its failure.
So `status`, the count of failures and a deploy of a correction see what they saw before.

Only the first in a row was undone at first, since a recovery might need what each of its starts had done. That still lost the save at the second, and a recovery of 70 s that began anew each time never ended.
Now a release that has served gets another `start_timeout` whenever it has changed a file in the last, or used a quarter of a core. So no recovery needs a second start, and every start that is killed is undone.
A start that has been cut is not killed for its time at all, since its memory may hold the only save.

| Not chosen | Why |
|---|---|
| Double the timeout at each failure | It needs no sign of work, but repeats the recovery, and an app that hangs on one node would be passed to another only after hours. |
| Count printed lines as work | An app that waits for something prints lines too. |

A hung start that has written anything is now killed after two timeouts, and one that spins or keeps writing never is. `status` then says that it is overdue. A command does not wait for such a start, and undoes it if it can.

## Who may cut a start

We first guessed that the few things which wait for a cut could each be checked by reading. [Three of them lost saves](bugs/a-write-or-a-job-committed-a-start.md).
Now the pipeline takes a cut in a start only for a call, or for a drain of a start that a call has cut already. Lack of room ends the start's protection, as before. Whatever else asks must wait.

Two things still need a cut while the app is not healthy, and both now get it between two starts, when no container runs.

| Who needs it | How it gets it | Not chosen |
|---|---|---|
| The last run's responses and writes | The next launch waits until they are sealed. | To mark that cut as owed, and take it in the start. It races with the new run's first writes. |
| A command for an app that hangs | It holds the leader's launches, undoes the start, and commits at the next primary before its launch. | To cut if the start has written nothing. The app can write between the look and the seal. |

A command still cuts a start that is overdue and cannot be undone, since an owner must be able to deploy a correction.

## Requests that wait for a slow start

An app that takes 50 s to start gave 503 for 30 s at each failover, wake and deploy. The volume now records the longest start, once that passes ten seconds, so that a successor knows it too.
For up to one and a half times as long, the primary's refusals say that the wait is worth while, and gateways go on trying (`TestRequestsWaitForAsLongAsTheAppIsKnownToTake`).
To wait for any start until `start_timeout` would need no record, but the clients of a quick app that hangs would then wait three times as long for their refusal. Connections to ports still wait only 20 s.

## What it costs

What a start writes is now sent after it, and not beside it, so the first response after a large recovery comes later.
We killed the primary of an app that writes 256 MiB of random bytes as it starts, pausing 10 ms after each, with three sites 20 ms apart on one busy machine (load average over 100 on 32 cores). In three alternating runs,
the next write succeeded after 4.2 to 4.5 s before this change, and after 6.8 to 6.9 s with it. With a start that writes nothing, one run each took 0.2 and 0.3 s. An app with `stop_grace: 0s` saves nothing, so its starts are cut as before.

Quaystall's failover is no slower. With sites 20 ms apart on a busy machine, eight kills of its primary took 0.36 to 0.64 s until the next write on 0.4.0, and 0.34 to 0.60 s now.

A failover in mid-start repeats the whole recovery. A deploy that meets a start is recorded only after it, and so its rehearsal no longer overlaps that start.

## Saves in doubt

A save can still miss the committed state in two ways. Its leader may be deposed before it commits, and a start that a call has cut may be ended. In both cases the node has the files, in its head or in a version that it pins during the start.
It writes those that the committed state lacks to a tar file in the member's directory (`replica/leader/saves.go`), and records an event.

| Not chosen | Why |
|---|---|
| To put the files back unasked | The next primary may have served already. And an app that saves a queue of charges would make one again. |
| A whole copy in quarantine | It takes as much disk as the state, and would block drains until a purge, also for a database that had only made a checkpoint. |
| To refuse a stop unless the save would fit | Nothing says how large it will be. Only a disk at its floor is sure to take none. |

A move no longer ends such a start, and a shutdown waits for all the time that the unit's limit leaves. The next section describes the state before that. Of its cases, the crash remains, and a start that outlasts a shutdown's wait.

## What is left

A start that has been cut for a call or for room loses its save to a crash, to a shutdown that has waited a minute, or to a planned stop once it is overdue. One server loses it too, whenever its app is ended between the deletion and its next save.
To leave such a start uncut is what 0.4.0 did for calls in a trial start, and it charged twice. It was stated as a limit for that reason.
But one server has no failover or move that ends an app which was running well, so a review made it a known issue again (`TestAShutdownCutsNoStartShort`).

**An attempt.** 7a6053ee, "primary: let a start's call to the outside leave without a cut", was taken back in the next commit.
With an app that consumes its save and then calls out, the save outlived all five ends of `TestASaveOutlivesAStartThatIsCutShort`: a power cut, a move, a deploy, a shutdown, and a power cut in a deploy.
But an app that took a job off its spool and charged for it found the job again after a failover (`TestAFailoverDoesNotBringBackWhatAStartsCallRestedOn`, in that commit). Six older tests of the primary failed too, four of them on trial starts, which it did not leave out.
The two apps make the same calls on their files, so to hold back only deletions would fail in the same way. A longer wait at a shutdown was not built. It would leave the failover, and the unit's `TimeoutStopSec` is spent at the longest `stop_grace`.

**Tests:** `TestASaveOutlivesAStartThatIsCutShort`, and those in `replica/primary/start_test.go`.
