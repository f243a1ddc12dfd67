# A live reader cannot run a script in `state`, and its 500 is passed on (open)

**How it showed.** With `readers: live`, linearizable reads got the app's 500, since `execve` of a script that no write touches failed with `ETXTBSY`. It struck 16 of 2,857 and 9 of 3,153 reads.
Where a long-lived process had been started from the same script, it struck 3,029 of 3,059. There was no fault, and no event. With `readers: snapshot` at `session`, none of 3,278 failed.

**Promise.** Copies serve the reads that their level allows (P73), and [a reader that proves unfit](../../docs/consistency.md#seeing-what-readers-do) has its response dropped. The app caches nothing, so its tenant's word was true.

**Found by.** An independent test of clients and connectors at 60fc4d91, on real processes.

**Steps.** On a development cluster with the sites a, b and c, and the primary at a:

1. The image has an executable `/data/tool`: `#!/bin/sh`, and then `if [ "$1" = wait ]; then read x; else read n </data/n; echo $n; fi`.
2. `GET /` runs `/data/tool show`, and answers 500 if that cannot be started. `POST /` replaces `/data/n` by a rename. The spec has `state: /data`, `reads: [GET /]`, a `health` that runs nothing, and `readers: live`.
3. For 12 s, write every 50 ms, and read in four loops spread over the sites.
4. For the lasting form, have the app start `/data/tool wait` once, with a pipe as its input.

**Cause.** To fence a move, `Locker` in `internal/state/capture/flusher/locker.go` opens every file that the reader has open with `O_RDWR`. It keeps that descriptor for as long as the file is tracked.
The kernel executes no file that is open for writing. `opener.try` passes over a running binary, but a shell holds its script as an ordinary open file. Git's hooks and CGI scripts are such files.

**To try.** Open a file for writing only if the reader has done so, or has locked it. At the least, leave out files with an execute bit that it has open only for reading.

**Tests.** None yet.
