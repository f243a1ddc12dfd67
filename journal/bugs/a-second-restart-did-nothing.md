# A second restart did nothing

**Found by** an independent test of releases at 60fc4d91.

**Seen:** a `restart` during another exited 0, though the process had begun before it.

**Cause:** `History.Begin` merged any request with a pending release that ran the same.

**Fix:** a restart is merged only with its own request ID, and is otherwise refused.

**Cost:** the second command must be repeated.

**Test:** `TestARestartIsNotGrantedByOneThatHasBegun`.
