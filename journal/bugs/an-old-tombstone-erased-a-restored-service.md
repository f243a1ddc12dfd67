# An old tombstone erased a restored service

**How it showed.** The whole cluster was restored to undo a `delete`, but for one machine. The service took writes. That machine returned before it had been revoked, and every copy was erased.

**Found by.** A tester of the operator's tools.

**Cause.** A tombstone superseded every record of its incarnation.

**Fix.** A tombstone keeps the last 32 restarts that its group had recorded. A ready record with a restart that it lacks supersedes it, since only a catalog that has gone back can have taken that.

**Cost.** A new field in tombstones, which earlier versions ignore. By reasoning, after a restore or a rebuild of the catalog a service can now come back after a deletion,
if that was made without knowing of a restart which some node has on record. It must then be deleted again.

**Still open.** If the name was deployed again before the restore, the later record erases the restored service as before. No fix for that has been tried: the two would have to become rivals.
The tombstone also wins if it comes before the restart is in the catalog, or was made before all nodes were upgraded.

**Tests.** `TestAServiceThatWasRestoredOutlivesItsOldTombstone`, and the expected failure `TestAServiceThatWasRestoredOutlivesALaterOneOfItsName`.
