# The API took routes that cannot match

**Found by** reading the deploy's path at 0b975d79.

**Seen:** the command refused `GET /confirm/*` under `writes`, but an older command or another client could deploy it. Those requests then stayed reads.

**Cause:** a node parsed new specs just as it does stored ones.

**Fix:** the node checks a deploy's spec as new. A rollback and a restore take theirs as it was stored.

**Cost:** a script that deploys such a spec with an older command now fails.

**Test:** `TestOnlyANewSpecIsRefusedForARouteThatCannotBeMeant`.
