# A worker kept a database from recovering

**How it showed.** After a failover, a service with a database and a worker that has no port was restarted without end.

**Found by.** Not recorded.

**Cause.** Containers are started again singly only until the app is healthy. Nothing waits for a worker, so it found the database still recovering, and exited, only after that. All were killed, and the recovery began again.

**Fix.** After two runs in a row that the app's exit has ended within ten seconds, or a sidecar's within half of `limits.start_timeout`, the service is ready only once no container has been started for a second longer than those runs lasted (`app/settle.go`).

**Cost.** A service with sidecars whose app keeps crashing soon after its start is ready up to 11 s later each time. A worker that takes longer to give up needs a longer `limits.start_timeout`.

**Tests.** `TestADatabaseRecoversThoughAWorkerExitsOnceTheAppIsHealthy`.

**Review.** An independent review read it for crashes that clients cause. One who can make a sidecar exit, twice in a row, delays the next start by up to half of `limits.start_timeout`, and the first longer run ends that.
A worker that gives up by a signal, as with `abort`, is not counted.
