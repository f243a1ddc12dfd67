# In mid-upgrade, a reboot of all voters needs even one whose disk is full

**How it showed.** At version 3, one of three nodes had 30 MiB of disk left, so its members did not run. After a clean reboot of all three, four services of four were down. After `upgrade finish` all four went on. 73141ac5 was down in the same way.

**Found by.** An independent test of clean stops at 1309a01f.

**Cause.** Members that have restarted too [do not accept a claim from version 3](an-old-disk-resumed-after-a-word.md), so all voters must compare logs. A member on a full disk does not start.

**Still open.** No cure was built. Accepting such a claim would let an old disk vote after an operator's word. The service goes on once that disk has room.

**Seen beside it.** When only the processes were stopped together, some services stayed down in some runs, at version 4 too, as they did with 60fc4d91. The cause was not traced.

**Later.** No node runs at version 3 any more. The stop of all processes [was traced and fixed](../clean-stops.md).
