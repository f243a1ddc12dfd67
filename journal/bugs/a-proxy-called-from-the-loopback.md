# A Compose file's proxy called the app from its loopback

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a stranger got a page that the app keeps for its own machine.

**Cause:** the containers' names resolved to 127.0.0.1.

**Fix:** in a service with sidecars and `aliases` they resolve to `eth0`. That covers every converted file, whose servers already listen there. Doing so for all would stop, in mid-upgrade, running services whose database listens only on the loopback. So the bug stays open for specs without aliases.

**Cost:** a hand-written spec with aliases and such a server must use `127.0.0.1`.

**Test:** `TestACallByNameDoesNotComeFromTheLoopback`.
