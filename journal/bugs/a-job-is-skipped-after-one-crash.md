# A job's time is skipped if a crashed primary is elected again

**Open. Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** a daily job did not run. `jobs` showed no run, and tomorrow as its next time, and there was no `job-failed` event.

1. Start three sites, and deploy a service with a daily job.
2. Run `dev stop` for its replica's node.
3. Run `dev kill` for the primary's node half a second before the job's time, and `dev start` a second after it.

The service comes back by itself, and the witness runs throughout. The same happens if the primary and the replica crash together. If the replica stays up, the job runs late.
[The page](../../docs/schedule.md#what-is-promised) promises that, unless all of the members restart at once.

**Cause:** by reading, a restarted member that is elected commits a restart, which begins a new `jobs.Epoch`, though the witness has never stopped.
Its `Noticed` is no earlier than the start of that process, so `Book.Enter` counts each time in the outage as claimed.

**To try:** begin an epoch only where a claim can have been lost. There is no test yet.
