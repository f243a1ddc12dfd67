# No backup could be restored if a link led to a scratch directory

**How it showed.** The state had `current -> v2`, and a release added `scratch: [current/cache]`. It served, and `backup` succeeded, but `restore` said "not a directory".

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A restore made the mount points of scratch directories as a first deploy does, following no link. A later release leaves that to the container, which does follow them.

**Fix.** A restore leaves such a path to the container too.

**Cost.** None.

**Tests.** `TestAStateWithALinkOnTheWayToScratchCanBeRestored`.
