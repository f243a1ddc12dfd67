# Scheduled jobs

**The problem.** A container's own cron never ran once its service slept, so any app with a nightly job needed `sleep: never`.
That cron also knows nothing of failovers. A job that sends invoices must not run twice.

## Where a claim lives

| Option | Verdict |
|---|---|
| In the catalog | No. It would put a write to etcd behind every run, and stop jobs while the catalog is down. |
| A new kind of log entry | No. Checkpoints, copies and the archive would each have to learn of it. |
| A request ID in the ledger | No. The ledger forgets keys after a day, and a weekly job's must last longer. |
| A file in the volume, beside the release history | Chosen. `Amend` already commits such a file, and copies carry and verify it. |

These were weighed, not built.

## What a claim is

The first design kept only the latest time that had been claimed. That is safe under any clock, but the fault tests step clocks by 200 days, and one run
under such a clock would stop the job for 200 days. So a job keeps up to eight spans of claimed times. A stray run gets a span of its own.
When there are too many, the narrowest gap closes, which can only skip a time.

## Restores

A restore takes the claims back with the state, and the rule that the latest missed time runs late would then repeat last night's job at once.
Backups, forks, recoveries and restored disks have the same problem, so one rule covers them all: the file names the incarnation and the group's latest restart.
If either differs, the times before the member learnt of that count as claimed. This is worked out in memory, and stored with the next claim. To store it at once would
wake every scheduled service after a power cut. The price is that a time which falls in such a power cut is skipped, as cron would skip it.
A restore in place also copies the claims from the group that it has stopped, so it needs no clock.

## Sleep

A timer for each member would have ended the rule that a sleeping member has none. The host already ticks every member each second, so the runner keeps, for each job, the stretch
in which it cannot fall due, and compares. The stretch has two ends, so a step of the clock in either direction is noticed.

If every service that names midnight stayed awake for its five minutes, a node would hold all their apps at once. So wakes take turns, and a service that only a job has woken
sleeps again after ten idle seconds. Neither was measured with thousands of real containers.

## The library, and zones

`robfig/cron` parses expressions and finds the next time. It cannot find the previous one, so `Times.Latest` bisects.
Times are in UTC. With a zone, two nodes with different zone data would disagree about a time's instant and each claim its own, and an hour repeats each autumn.

## Moves

At first the planner took no notice of jobs, so a shift of demand could kill a nightly job whose time is never run again. It now begins no move while one runs, whatever the gain.
A job that begins during a move is still interrupted. Holding jobs back for a move was weighed and left out, since a move can wait hours for its copy.
