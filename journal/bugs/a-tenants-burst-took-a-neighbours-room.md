# A tenant's burst took a neighbour's room

**How it showed.** On a disk with about 1 GiB free, six requests that wrote 70 MiB each got another tenant's writes refused. Steady writes got another's deploy refused.

**Found by.** A tester who attacked [an earlier fix](a-tenant-was-refused-with-room-to-spare.md).

**Cause.** To a tenant that had used up its grace, the disk always seemed to have 224 MiB free, however much more it wrote. That refuses new writes, but running ones and replicas stop only at 128 MiB.
The node also looked only once a second, and its margin for writes left 96 MiB for images.

**Fix.** What such a tenant sees now falls as it writes on, so it reaches its floor 64 MiB before a neighbour would be refused (`member/growth.go`). It does so only by its own growth, never because others fill the disk.
Near that point the node looks again at each 16 MiB that the disk loses. Beside other tenants, one leaves as much for their images as it holds itself, up to 256 MiB.
A wider margin for all would have brought back the earlier bug, in which a small tenant was refused with 600 MiB free.

**Cost.** A burst now fails half way, and can stop the tenant's members on that node. Below the floor no member starts and no `DELETE` runs, so after 20 s there the tenant is lent 8 MiB, again and again.

**Tests.** `TestATenantsRunningWritesLeaveANeighbourItsRoom`, `TestATenantsWritesLeaveRoomForANeighboursImage`, `TestABurstIsStoppedBetweenTwoTicksAndItsTenantCanThenDelete`, `TestATenantThatHasStoppedWritingIsNotPutBelowTheFloorByOthers`.
They use a model of the disk. The burst was not repeated on real processes.
