# Queued writes were shown to the next tenant of a name

**How it showed.** A name passed to another tenant while a holder was cut off from the catalog. `driftwell queue` showed the new tenant that holder's writes, with the bodies of those that had ended.
The holder could also send an orphaned write on to a node that took it for the new tenant's.

**Found by.** A reviewer of the fix for [writes that are queued after a restore](a-write-queued-after-a-restore-was-erased.md).

**Cause.** Listings and copies went by the name alone.

**Fix.** Each says whose the writes are. A holder that names another tenant counts as unreachable, and its copies are refused. A holder of 5eba9b2 does not say, and is believed until it is upgraded.

**Cost.** One more field in a listing, and in the copy of an orphaned write.

**Test.** `TestAHolderThatIsBehindShowsNoWriteToAnotherTenant`.
