# Repairs overfilled the last voter

**How it showed.** After a site's power cut, 56 services of 12 MiB began their copies at one witness in the same second, and left it 161 MiB. Some then refused every write. Later that node stopped voting, and most services stayed down after the site had returned.

**Found by.** An independent test at 168e7f81.

**Cause.** Only permits counted the room that other copies were about to take, and small copies asked for none. So all went by the same report.

**Fix.** The target grants the room for each copy before its member becomes a full one. See [Shared disks](../shared-disks.md).

**Cost.** One more round trip for each copy. A node with many members needs up to 64 MiB more to be given a copy.

**Tests.** `TestRepairsThatBeginTogetherLeaveTheWitnessItsReserve`, `TestCopiesThatAreAskedForTogetherGetOnlyTheRoomThatThereIs`.
