# `exec` crashed PostgreSQL

**How it showed.** Ctrl-C on `exec pg -- sh -c 'psql ... | gzip'` made PostgreSQL drop every client and empty its unlogged tables. So did `| head`, and a job left behind.

**Found by.** A trial of real apps.

**Cause.** The node killed a command's whole control group. The kernel gives orphans to the container's process 1, and PostgreSQL takes any child that dies of a signal for a crashed backend.

**Fix.** Each command runs under a reaper (`container/reaper`), which adopts its orphans. The node kills everything but the reaper, which exits when it has waited for them all.

The kernel accepts only an ancestor in the same pid namespace, so the node cannot be the reaper. Making the command itself one fails as soon as it dies. A pid namespace of its own would hide the app from it.
The image holds no program of ours, so the reaper is a fork, in C, of the process that libcontainer sends into the container.
The first try hooked `main` with the linker's `--wrap`. That made Go's probes of the linker fail, so that it built a PIE with text relocations. A constructor does it now.

**Cost.** One more process for each command, without capabilities. It shows in `ps` as `driftwell-exec`. If the container's root kills it, orphans go to process 1 as before.

**Tests.** `TestNothingOfACommandPassesToTheFirstProcess`.
