# A delete erased copies that the archive was owed

**Found by.** Reading.

**Cause.** `delete` flushed only the present incarnation, and then erased the quarantined copies of earlier ones. If the store had failed during a restore, those had the only copy of its last writes.

**Fix.** It first has each live node store those, as `purge` does, and changes nothing if one cannot. `--force` goes on, and warns. A node that is down keeps its copy.
The first version of this fix passed over a copy that was not yet quarantined, just after the restore. It now waits for that.

**Cost.** One call to each live node, only after such a restore, or for a service with instances. 0.4.0 does not know the call, so it begins at `upgrade finish`.

**Tests.** `TestOnlyAForcedDeletionErasesCopiesThatTheArchiveIsOwed`, `TestADeletionFirstHasTheReplacedCopiesArchived`.
