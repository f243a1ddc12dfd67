# Apps inherited an ignored SIGHUP

**Found by** a run of the project's tests under `nohup`.

**Seen:** containers began with SIGHUP ignored, so a shell in one could not trap it.

**Cause:** only a node that isolates itself caught the signal. Any other program that ran containers passed it on as ignored.

**Fix:** the runtime catches and drops SIGHUP and SIGINT if they are ignored.

**Cost:** none.

**Test:** `TestNoAppInheritsAnIgnoredHangup`.
