# A node lost its memos when the kernel overwrote an old announcement

**Found by.** A whole run of the check of promises at 60fc4d91. In `crashes` and `crashes-f2`, a killed node did not resume, 2 and 13 s after a change of voters.

**Cause, likely and not proved.** Both seeds held when they were played again without this fix. But that run's machine had announced a restore of its memory. A node took its generation from the last announcement that was still in the kernel's log,
which such tests overwrite in about ten minutes. The next process then had generation zero, and refused its predecessor's memos. That would strike once, in scenarios that run side by side, as these two did.

The reverse could lose a write: a machine is restored while its node is down, and the announcement is overwritten before the node starts.

**Fix.** The node keeps its generation, and how far it has read the log, in its runtime directory. If it trusts its memory only for the generation ID, records that were overwritten unread count as a restore.

**Cost.** Such a node loses its memos if the whole log turns over while it is down.

**Test.** `TestAGenerationOutlastsItsAnnouncementButNoUnreadRecords`.
