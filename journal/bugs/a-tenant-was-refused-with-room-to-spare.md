# A tenant's writes were refused on a small disk that had room to spare

**How it showed.** `TestScratchFilesCannotTakeTheDisksReserves` failed when it ran slowly. The honest tenant's primary handed over with "the node's disk is full" before the other had deployed anything, with over 600 MiB free.
Its image of 12 MiB and a minute of writes were enough, and every node then refused it.

**Found by.** A developer, who ran the cluster tests on too few cores. It was repeated by making that test wait for 75 s.

**Cause.** A tenant that [adds 32 MiB to a short disk](a-tenant-took-the-last-of-a-disk.md) is refused, and any disk with under 1 GiB free counted as short. That figure allows for a neighbour of 2 GiB or more, whose writes need 768 MiB, even where there was none.

**Fix.** For writes, a disk is short once the node's largest service is within 256 MiB of being refused: at 512 MiB if all are small, and at 1 GiB as before if one is large. Images, imports, readers and scratch files stop where they did.

**Cost.** Beside small services, a tenant's writes can now take the room for others' images down to about 96 MiB, and are stopped 224 MiB short of a neighbour's. Both were already so beside a large one. Only new requests are refused, so those that are running get further, for as long as they last.

**What is left.** A tester who attacked the fix, on real processes, showed both costs, each in 2 runs of 2. With 900 MiB free, one tenant's steady writes got another's deploy of a 42 MiB archive refused.
And six requests that wrote 70 MiB each, just before the disk counted as short, got a neighbour's writes refused for the 48 s that were watched. Before the fix, neither happened.

The fix is kept, because the old bug was worse: it refused an honest tenant's writes in plain use. A larger burst, of six times 150 MiB, already stopped the neighbour before it, and nothing is lost in either case.
A wider margin would bring the old bug back. To hold a running request to its tenant's limit should end the second case, but would fail writes half way, and has not been tried.

**Tests.** `TestATenantWritesOnASmallDiskUntilOthersNeedTheRoom`. `TestATenantsWritesLeaveRoomForANeighboursImage` and `TestATenantsRunningWritesLeaveANeighbourItsRoom` showed what was left, until [that was fixed](a-tenants-burst-took-a-neighbours-room.md).
