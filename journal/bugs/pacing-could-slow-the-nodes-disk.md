# Pacing could slow the node's own disk

**How it showed.** In a test, a mount was detached with `umount -l` and then paced. Its own limit on dirty pages did not move.
Its directory then leads to the disk beneath, which would have got a limit of 1 to 32 MiB, and kept it until a reboot.
In another test, a limit above the machine's own was refused. So with a `vm.dirty_bytes` under 32 MiB, a mount that had been paced once stayed paced.

**Found by.** A review, before any release.

**Cause.** Each change of pace looked the device up by the mount's path, and ignored any error.

**Fix.** The device is found once, as the mount is made, and is left alone once the mount has failed. A limit above the machine's becomes the machine's.

**Cost.** None.

**Tests.** `TestPacingSetsTheLimitOfItsOwnMountEvenIfThatIsDetached` and `TestALimitAboveTheMachinesStillLiftsALowerOne`.
