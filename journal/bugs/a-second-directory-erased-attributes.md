# Adding a second directory erased the first one's attributes

**Found by** an independent test of releases at 60fc4d91.

**Seen:** an extended attribute of `/data` itself was gone after the deploy.

**Cause:** `moveRootTo` carried over only the owner and the mode.

**Fix:** it moves the extended attributes and the times too.

**Cost:** none.

**Test:** `TestADirectoryKeepsItsOwnAttributesWhenASecondIsAdded`.
