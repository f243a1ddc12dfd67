# Some Compose override files were not merged

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** uploads were not replicated, and a failover lost them.

**Cause:** the override's name was derived from the given file's, and `COMPOSE_FILE` was not read.

**Fix:** the library finds the override, `COMPOSE_FILE` comes before that, and a file that is passed over is named.

**Cost:** none.

**Test:** `TestTheFilesThatComposeWouldMergeAreMerged`.
