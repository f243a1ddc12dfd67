# A failover repeated a seed that nothing awaited

**Found by** a review of [deploy jobs](../deploy-jobs.md), before their release. It was shown in the drafts of `init`, and not on a cluster.

**Seen:** a service such as `seed`, whose end no other awaits, got `run: until-done`. Clients could write while it ran, and a failover then started it again.
One that idles after its work, as with `seed.sh; sleep infinity`, ran at every failover. 0.4.0 had refused both.

**Fix:** a service that seems to be a job, by its name, its command or `restart: "no"`, gets `run: once`, and so ends before any request. One that seems to
do a job and then stay up is refused. A wrong guess fails the conversion or the deploy, and names the service.

**What is left:** a job with no such sign looks like a worker. To start such a service at most once would stop every worker that has no `restart` at its first failover.
To await it would fail each such deploy. Both were judged by reading.

**Cost:** the deploy waits for those jobs. A worker with a name such as `setup` needs `restart: always`.

**Tests:** `TestNoRequestIsServedBeforeAJobHasEnded`, `TestAJobThatIdlesAfterItsWorkIsRefused`, and the expected failure `TestASlowJobThatLooksLikeAWorkerEndsBeforeAnyRequest`.
