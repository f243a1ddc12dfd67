# The alarm about a wrong `state` passed over some files, and a failover silenced it

**Found by** the project's own review, as a known issue.

**Seen:** data in empty files, in `/run` or under the name of a lock was erased with no warning. After a failover, `status` showed nothing until the next write.

**Cause:** names alone excused files, the listing left out empty ones, and the alarm was in the primary's memory.

**Fix:** a lock or a pid file is excused only if it is empty, unchanged or begins with a process ID. The primary commits the alarm in a file beside the release history. The next one records `files-lost`, and `status` warns until the next release.

**Cost:** a new file in the volume, from cluster version 4, and a listing each ten seconds while a service that has taken a write is awake. More apps are kept from sleeping. Files that first appear in those ten seconds are still missed.

**Test:** `TestWhichFilesAreInDoubt`, `TestAFailoverDoesNotSilenceTheAlarmAboutFilesOutsideTheState`.
