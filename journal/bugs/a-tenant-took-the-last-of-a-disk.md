# One tenant took the last of a disk, and its neighbours' writes stopped

**How it showed.** A tenant's small services, or its import, filled a disk past the point at which a larger neighbour, which had added nothing, was refused all writes.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. That a small tenant could take the last of a disk was already known, by calculation.

**Cause.** A service gives way earlier by a quarter of its size, growing or not. Imports and private views stopped only at the disk's last reserve.

**Fix.** Once the disk is short, it looks full to each tenant that has added 32 MiB since it last had room. A tenant's imports, readers and rehearsals stop where its images and scratch files do.

**Cost.** On a short disk a growing tenant is refused earlier. What each had when there was room is known only in memory, so a restart of the node grants another 32 MiB.

**Tests.** `TestATenantThatFillsTheDiskStopsNoOtherTenantsWrites`, `TestAnImportStopsNoOtherTenantsWrites`.

**Review.** An independent review read the fix. A tenant can still make a disk short, after which each neighbour may add only 32 MiB: see [what remains](../open.md#security).
