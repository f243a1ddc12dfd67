# One flipped bit in a member's record stopped an instance everywhere

**How it showed.** A bit flipped in one node's `record.json`. After that node's restart the instance had two histories, or had gone back to an earlier release, and every gateway gave 503.

**Found by.** An independent test at 168e7f81.

**Cause.** An instance's record and its tombstone were plain JSON. Whatever parsed went to the mirror, and from there to the directory, which took it for something that it had lost.

**Fix.** Both have a checksum, and a wrong one counts as a file that cannot be read. It is the first member of the JSON object, so 0.5.0 still reads the file, and no feature is needed. A record without one is written again when its member next opens. Of the node's other files, the disk's ID, the tenants' rations and the figures of `usage` have none: damage makes the disk count as new, changes a tenant's grace, or changes a figure.

**Cost.** One more write of each instance's record after the upgrade.

**Test.** `TestAFlippedBitInOneMembersRecordStopsNoInstance`, `TestNoFlippedBitChangesWhatIsRead`.
