# A tenant took the last room for deploys

**How it showed.** On a disk with 640 MiB free, one tenant imported 176 MiB. Another's image of 13 MiB was then refused.

**Found by.** Not recorded. It was listed as a sibling of [the flood of events](a-tenant-pushed-out-others-events.md).

**Cause.** An image or an import could take all the room above the reserves, and counted towards its tenant's share only once it was whole. A large import also raises what everybody's files must leave, by a quarter of its size.

**Fix.** An image or an import that a tenant sends must leave a quarter of the room that there was when it began, up to 512 MiB. That rise counts as room taken.
A tenant's uploads that overlap, or follow within 3 s, leave the same amount. After that the node has counted them, and a short disk looks full to a tenant that has added 32 MiB.

**Tried first.** Having a tenant leave as much as it already has failed, since its first import takes the room. Leaving a half or a third refused an import that `TestSmallImportsStopNoOtherTenantsWrites` expects to fit.

**Cost.** On a nearly full disk a tenant's image may take only three quarters of the room, and an import or a restore as little as three fifths. The operator's are not limited.

**What remains.** A quarter of little may be too little. An image that a node fetches for a copy is not held to this rule, since that could refuse a repair. Nor are an app's writes and scratch files, which [stop once the disk is short](a-tenant-took-the-last-of-a-disk.md).

**Tests.** `TestATenantThatFillsTheDiskLeavesRoomForAnothersDeploy`, `TestATenantsImageLeavesRoomForAnothersDeploy`, `TestATenantsUploadsTogetherLeaveAQuarterOfTheRoom`.
