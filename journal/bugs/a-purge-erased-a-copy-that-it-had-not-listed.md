# A purge erased a copy that it had not listed

**How it showed.** `purge` listed an old copy of a running service, and waited for the operator's answer. Meanwhile the service
was deleted by force, and its cut-off quorum took a write. The purge then erased the copy with that write too.

**Found by.** Reading, and then a test of whole nodes in one process.

**Cause.** A node erased all of an incarnation if that was deleted when the order came, whatever it had listed.

**Fix.** It does so only for an item that it had listed as deleted. It also no longer removes a service's directory of
quarantined copies recursively, since a member may have just moved another there. That race has no test.

**Test.** `TestAPurgeOfAnOldCopyErasesNoneThatWasServingWhenItWasListed`.
