# The check of a release rested on one node's memory

**Found by** an independent test of releases at 60fc4d91.

**Seen:** after `stop` and `move`, a release whose store lay outside `state` was accepted, and served an empty store.

**Cause:** whether the current release opens its data was known only where it had last started. Elsewhere that read as no.

**Fix:** a node that has not seen the current release start on its data rehearses it. If that fails, the release is taken to open its data.

**Cost:** one more start, which ends once the app has found a file. It is needed only if the new release finds no data in its rehearsal, or has no rehearsal.

**Test:** `TestAReleaseThatIgnoresTheDataIsRefusedWhereTheAppHasNeverRun`.
