# A punch that ran out of room left the app and the copies differing

**How it showed.** In a state that was very scattered and past its overdraft, a hole punch was refused with `ENOSPC` after it had zeroed the start of its range. The app went on seeing the old bytes, and the copies had zeros.
A truncation could be refused too, though it only frees room.

**Found by.** A reviewer of the fix for [a short direct write](a-direct-write-left-the-copies-longer.md), by reading.

**Cause.** The parts of blocks at either end are zeroed one after the other. A block that this empties becomes reserved, which takes memory, and such a state is allowed no more.

**Fix.** Such a block becomes a plain hole there. Nothing else that follows a call's first change can be refused: a disk's error fails the mount, and [a write says how far it came](a-direct-write-left-the-copies-longer.md).

**Cost.** That block's room is given up. Such a state could not have filled it.

**Tests.** `TestAPunchOrATruncationNeedsNoRoomHoweverScatteredTheStateIs`.

**Review.** An independent review read it for a way round the quota, and found none: the change only gives room up.
