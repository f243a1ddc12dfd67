# A failover repeated a seed that nothing awaited

**Found by** a review of [deploy jobs](../deploy-jobs.md), before their release. It was shown in the drafts of `init`, and not on a cluster.

**Seen:** a service such as `seed`, whose end no other awaits, got `run: until-done`. Clients could write while it ran, and a failover then started it again.
One that idles after its work, as with `seed.sh; sleep infinity`, ran at every failover. 0.4.0 had refused both.

**Fix:** a service that seems to be a job, by its name, its command or `restart: "no"`, gets `run: once`, and so ends before any request. One that seems to
do a job and then stay up is refused. A wrong guess fails the conversion or the deploy, and names the service.

**Later:** a job with no such sign was still taken for a worker. The two wrong guesses differ: one repeats a seed on clients' data, and the other fails a deploy and names the service.
So the default is now the second, and only a health check, a command that idles or a word such as `worker` says that a service stays up.
That first made a job of a search server whose image could not be read, so `init` now refuses such a service and asks for its `restart`.
To start every such service at most once would have stopped each worker at its first failover, in silence.

**Cost:** the deploy waits for those jobs. A worker with a name such as `mailer` needs `restart: always`.

**Tests:** `TestNoRequestIsServedBeforeAJobHasEnded`, `TestAJobThatIdlesAfterItsWorkIsRefused`, and `TestASlowJobThatLooksLikeAWorkerEndsBeforeAnyRequest`.
