# A service stayed down if its app ended just as a job or a command started

**Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** with 16 jobs a second, about one `restart` in seventy never returned. Every request got 503, and there was no failover. A crash of the app did the same.

**Cause:** libcontainer learns the ID of a command's process only if its start succeeds. That process is the node's child inside the container's pid namespace. Nobody waited for it, so process 1 could not finish dying, and the primary waited for that without a limit.

**Fix:** after a failed start, the node waits for each of its children in that namespace that it does not know. To have kills wait for starts would not have covered a crash. A container that still outlives its kill now ends its primary, so another starts on a new mount.

**Cost:** a look through the node's processes after each failed start. A container that does not die still takes over half a minute to give up on.

**Test:** `TestAContainerDiesThoughACommandIsStartingInIt`, `TestAContainerThatDoesNotDieEndsItsPrimary`.
