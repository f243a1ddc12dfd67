# A script without its interpreter seemed to have run

**Found by** an independent test of releases at 60fc4d91.

**Seen:** `exec` exited 255, and a job was `failed` with that status.

**Cause:** the reaper starts the command after libcontainer has reported success, and told of a failure only by its own exit status.

**Fix:** it reports the error number. `exec` exits 126, and the job is `not-started`.

**Cost:** none.

**Test:** `TestAScriptWithoutItsInterpreterHasNotStarted`.
