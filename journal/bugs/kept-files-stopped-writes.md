# Files that were kept from before a start stopped a service's writes

**How it showed.** A release changed 8 bytes of a file of 400 MiB, called out and failed. Its leader kept that whole file in `before-start.tar`, on a disk with 670 MiB free, and the old release's writes were then refused.

**Found by.** An independent test of [the change that keeps such files](../uncut-starts.md#saves-in-doubt), before its release.

**Cause.** The files could take the disk down to where a service with no state stops. A larger service stops earlier, and nothing gives the room back.

**Fix.** They may take half of what this service's writes could still use. A save that has not committed keeps the larger limit, since it is known to be missing.

**Cost.** A tight disk keeps no files from before a start, and the event says so.

**What is left.** A changed file is still kept whole, and is written before the next primary starts.

**Test.** `TestSpareFilesLeaveRoomForWrites`.
