# A service stays down if its app ends just as a job or a command starts

**Open. Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** a `restart` never returned, and every request got 503 "the app is starting". There was no failover, and `status` said redundant. No fault is needed.
The event `app-stuck` came after 80 s, and changed nothing. After three minutes `move --force` did not help within 30 s. A kill of the node brought the service back, with its data.

1. Deploy any app.
2. Run `exec NAME -- sh -c true` in five loops. Or give the spec 16 jobs that run each second.
3. Run `restart` again and again. With `exec` it hung at the 78th in one run, and within 80 s in another. With jobs it hung at the 65th. With neither, 100 succeeded.

A crash of the app just after the jobs' time does the same: it took 18 crashes. `status` then names no problem at all.
By reading, one job is enough, and so is any stop that a deploy or a change of secrets makes. More jobs only meet the moment sooner.

**Cause:** the node has a zombie child `runc:[2:INIT]` in the container's pid namespace, for which nobody waits. So the app's process 1 stays in `zap_pid_ns_processes`, and `Container.Kill` never sees it end.
By reading, the container's kill met libcontainer between its last fork and its report of that pid, so `startProcess` failed with no process to wait for. `Container.Exec` looks at `fate.ending()` first, but nothing keeps a kill out of the start.

**To try:** have a kill wait for commands that are starting, and reap such children. A primary whose container does not die should also give way. There is no test yet.
