# A busy mount kept its neighbours' idle files awake

**How it showed.** `TestACutVisitsOnlyTheOpenFilesThatHaveChanged` timed out in one full run at 8c3f745e, while it waited for idle files to rest. No cut was wrong.

**Found by.** That test. A review of 168e7f81 found the cause.

**Cause.** A file's flag is a hash of its inode and its device. The device's multiplier was twice the inode's, plus one, so the flag depended almost only on the inode plus twice the device.
Mounts have low inodes and neighbouring devices: 62 of 64 files shared a flag with a file of the next device. The failed run left no record of its devices, so that it had this cause is likely, and not proved.
Our own three guesses (a watch that had not started, bad luck with flags, a skipped program) had all assumed that the hash was sound.

**Fix.** An unrelated multiplier. By calculation, two mounts of 64 files now share more than two flags only if their devices are 1,109 or more apart, at 2 of 4,000 distances.
A second round of mixing would remove those too, but would let a mount's own consecutive inodes collide, which they now never do.

**Cost.** None.

**Test.** `TestNeighbouringMountsShareFewFlags`.
