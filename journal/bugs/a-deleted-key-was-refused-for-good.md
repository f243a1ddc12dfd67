# A deleted key was refused for good after its directory had gone back

**How it showed.** A key was deleted, all nodes restarted, and the directory was restored to before the deletion. The
key got 503 until it was deleted again by force.

**Found by.** Reading the code at 60fc4d91.

**Cause.** Outside the directory, a tombstone was only in nodes' memory.

**Fix.** Each member keeps it in a file, until the service is deleted, and gives it to a census.

**Tests.** `TestADeletionIsRememberedThroughARestartAndARestore`.

**Cost.** A small file at each member for each deleted key, up to 10,000 for a service.
