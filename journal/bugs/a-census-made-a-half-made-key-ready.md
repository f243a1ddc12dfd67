# The loss of one node left the keys that it was making stuck

**How it showed.** After a rolling restart, the node that led a directory was lost while it made instances. Two or three keys of 16 got 503 while it was off, and seven for good after its disk was wiped.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** The next leader's process had restarted, so it took a census. That made ready every founding with over f voters, in case the directory had forgotten that it served. Some had no quorum or no copy without their founder.

**Fix.** A directory that has lost no commit makes nothing ready. Those foundings are abandoned and begun again, as after any failover.

**Cost.** This rests on the record that a restart was lossless, as the opening of such a directory already did. After a power cut, or in mid-upgrade, a census still makes them ready.

**Test.** `TestKeysThatALostLeaderWasMakingAreMadeAgain`.
