# Stalled bodies kept a short disk

**How it showed.** With under 2 GiB of room on the disk, stalled uploads got other bodies refused for as long as they trickled.

**Found by.** A review of the bounds on input, by reading. It was a known limit at 60fc4d91.

**Cause.** They were cut off by what was left of the spool's budget, though the disk ran out first.

**Fix.** The spool reports the lesser of the two. It remembers the disk's room from its last write, so that a body in memory never waits for a hung disk.

**Cost.** On a short disk, slow clients are cut off sooner.

**Tests.** `TestASpoolHasNoMoreRoomThanItsDisk`.
