# An app that served was stopped for the scratch files of one that dozed

Found by a review of [dozing](../dozing.md), before any release had it.

**Bug.** When tenants pass a share, the node stops the largest container of the tenant that has the most. Dozers counted towards those shares, though a sleeping service had held nothing.
Only for memory and sockets did a dozer go first, and only for its own tenant. So any tenant's sleeping services could cost another its running app, through scratch files or terminals.

**Fix.** For every share, the apps that serve are judged as if none dozed, and dozers keep only what is left (`overdrawn` in `container/doze.go`).
Growth on a disk that is nearly full still stops the tenant's largest container, since to stop its dozers one by one would give it time to fill the disk.

**Test.** `TestNoAppThatServesIsStoppedForADozersScratchFiles`.
