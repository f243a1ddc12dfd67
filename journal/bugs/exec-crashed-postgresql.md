# `exec` crashed PostgreSQL

**How it showed.** Ctrl-C on `exec pg -- sh -c 'psql ... | gzip'` made PostgreSQL drop every client and empty its unlogged tables. So did `| head`, and a job left behind.

**Found by.** A trial of real apps.

**Cause.** The node killed a command's whole control group. The kernel gives orphans to the container's process 1, and PostgreSQL takes any child that dies of a signal for a crashed backend.

**Fix.** Each command runs under a reaper (`container/reaper`), which adopts its orphans. The node kills everything but the reaper, which exits when it has waited for them all.

The kernel accepts only an ancestor in the same pid namespace, so the node cannot be the reaper. Making the command itself one fails as soon as it dies. A pid namespace of its own would hide the app from it.
The image holds no program of ours, so the reaper has to be the process that libcontainer sends into the container.

| Way | Outcome |
|---|---|
| Fork in C before Go starts, by the linker's `--wrap` of `main` | Go's probes of the linker failed, so it built a PIE with text relocations. |
| The same fork in a C constructor | It worked, but was 74 lines of C that called libcontainer's `nsexec` out of turn. |
| Execute the node's program again inside the container | Not built: the program is linked dynamically, and the image need not have its loader. |
| Confine the command by our own code | Not built: it would copy libcontainer's private protocol and its steps for users, capabilities and the filter. |
| Let libcontainer confine its Go process, and fork from a hook of its log just before it would execute the command | Chosen. It depends on the words of one debug message, which the tests check. |

**Cost.** One more process for each command, with 6 to 8 threads and 7 MB of its own, which count against the container's limits. It has the command's user, and cannot be traced or read. It drops every signal that can be caught. If the container sends it SIGKILL, orphans go to process 1 as before.

**Tried for a killed reaper.** Having the kernel kill the command with its parent (`PR_SET_PDEATHSIG`). Process 1 still got it, as a child that had died of a signal.
A second reaper would be as easy to kill as the first. `TestNothingOfACommandWhoseReaperIsKilledPassesToTheFirstProcess` is an expected failure.

**Tests.** `TestNothingOfACommandPassesToTheFirstProcess`, `TestACommandGetsNothingOfItsReaper`.
