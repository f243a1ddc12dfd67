# systemd left a daemon down after a crash

**How it showed.** A member of the catalog panicked, and exited with status 2. The packaged units do not restart after that status. So it would be with a node that panics or runs out of memory. This was read from the units, and not run under systemd.

**Found by.** A tester of the operator's tools.

**Cause.** Status 2 is ours for a mistake in the flags, and also Go's for any crash.

**Fix.** The units set `GOTRACEBACK=crash`, so a crash ends with a signal. They turn core files off, since those would hold secrets.

**Review.** That mended only the catalog. A real node, given SIGQUIT with those settings, still exited with 2, four times in four: it is pid 1 of its namespace, which its own signal cannot kill, and Go then falls back on that status.
The first test had stopped the program before it enters that namespace. Now the node's first process reports the second's status 2 as 134, and the second uses another number when it means 2.
A node that is itself pid 1, as in a container, has no first process, and still exits with 2 at a crash.

**Cost.** The new units must be installed. A crash logs every goroutine's stack.

**Tests.** `TestSystemdStartsADaemonAgainAfterACrash`, `TestAnIsolatedNodeThatCrashesDoesNotExitAsAfterAMistake`.
