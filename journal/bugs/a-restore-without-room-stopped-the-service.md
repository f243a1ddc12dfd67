# A restore without room stopped a healthy service

**How it showed.** Two of three nodes had 450 MiB free, and the state had 800 MiB. The restore stopped the service and
failed after 93 s, and the service stayed down.

**Found by.** An independent test of the archive at 60fc4d91.

**Cause.** The restore counted the sites that were up, and never asked whether they could hold the new copy beside the
old one.

**Fix.** Just before the stop, the node asks every candidate for its room, by the measure that the new group will use.
It needs room for writes itself, for a copy at f other sites, and for a log at 2f. The room is not reserved, so a disk
that fills in the next seconds can still strand the group. Copying before the stop would close that, but needs a record
with two live incarnations.

**Tests.** `TestARestoredGroupMustFitBesideTheOldOne`, `TestARestoreWithoutRoomLeavesTheServiceRunning`.

**Cost.** One round trip to all nodes. With spare nodes, a restore that might barely have fitted is refused.
