# Small services filled a disk together

**How it showed.** Sixty instances each added files of 1 MiB. No write was refused until their replicas' disks were far below the floor. Most then had no quorum, and after a restart of those nodes all were down.

**Found by.** An independent test at 168e7f81.

**Cause.** Only a service that had itself grown by 32 MiB was refused, and each member had an overdraft of its own.

**Fix.** A node whose disk is low tells all primaries, and divides its last room between its members. Their overdrafts are bounded together. See [Shared disks](../shared-disks.md).

**Cost.** A node with under 512 MiB free makes a call to each other node every second, or more often under load. A service that grows is refused sooner than before, also while its copy is being moved off such a disk.

**Tests.** `TestManySmallServicesStopBeforeTheyFillTheirReplicasDisks`, `TestNoMixOfServicesTakesADiskBelowItsFloor`, `TestTheOverdraftsOfANodesMembersAreBoundedTogether`.
