# A full primary stayed though a node had room

**How it showed.** A drain dropped the only other copy with room. The primary's disk then filled, and it refused writes for as long as the trial ran, though a fourth node was empty.

**Found by.** A reviewer of [the fix to drains](a-drain-stopped-a-services-writes.md), in one process.

**Cause.** A full primary looked only among the copies that vote. Nothing made another for it, or gave a vote to one that had room.

**Fix.** Once its disk has been full for 10 s with nobody to hand over to, it plans a move, and records the event `room-sought`. It chooses a copy with room, or else, if `copies` allows, the nearest node where a new one would leave 576 MiB free.
The plan is an ordinary one, and is carried out even if room comes back. So a disk that goes to and fro costs one copy.
It goes by what the disk itself has free. A large service or tenant is refused writes earlier than that, and so is not copied for filling a disk by itself: it would go on to fill its backups' disks.

**Cost.** One full copy and a handover. Like any move that takes the last place that `copies` allows, it then drops the farthest copy. If `copies` is used up beforehand, writes are still refused.
The backups' disks stay as full as they were, and are replaced only at 128 MiB.

**Tests.** `TestAPrimaryThatFillsUpAfterADrainGoesToANodeWithRoom`, `TestAFullPrimarySeeksRoomOnceAndWithinItsSpec`. None has a large service or tenant fill the disk.
