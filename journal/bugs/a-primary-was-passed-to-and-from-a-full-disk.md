# A primary was passed to and from a full disk

**How it showed.** In `make soak-placement`, a move to a copy with under 256 MiB free stopped the service for good, with up to a hundred handovers a second. A drain did the same.

**Found by.** The soak, in `make soak-placement`.

**Cause.** A primary whose disk is full hands over before it looks at its plan. The next one still had that plan, or was still being drained, and handed back.

**Fix.** A move to a copy whose disk would refuse writes is abandoned before any handover, and a drain waits for a better copy if the group needs a new one anyway.
A primary that is full all the same first abandons a plan that names it, and hands over to no member that is unfit, or that is free to leave.

**Cost.** If every copy that stays is that full, and they are f+1, a drain ended with writes refused, [which has since been fixed](a-drain-stopped-a-services-writes.md).

**Tests.** `TestAPrimaryIsNotPassedToAndFromAFullDisk`, `TestAPrimaryThatWorksIsNotHandedToAFullDisk`, `TestAFullPrimaryHandsOverToABackupThatHasYetToBeDrained`.

**Review.** An independent review found that the first fix, which acted only once the full node led, left it refusing writes beside a draining copy with room: for good, if no other node could take a copy.
It also found the same loop, once a minute, from a primary that reaches too few sites. A pin to a full disk, and every disk full alike, moved nothing to and fro.
