# systemd left a daemon down after a crash

**How it showed.** A member of the catalog panicked, and exited with status 2. The packaged units do not restart after that status. So it would be with a node that panics or runs out of memory. This was read from the units, and not run under systemd.

**Found by.** A tester of the operator's tools.

**Cause.** Status 2 is ours for a mistake in the flags, and also Go's for any crash.

**Fix.** The units set `GOTRACEBACK=crash`, so a crash ends with a signal. They turn core files off, since those would hold secrets.

**Cost.** The new units must be installed. A crash logs every goroutine's stack.

**Test.** `TestSystemdStartsADaemonAgainAfterACrash`.
