# A memo passed any disk that ended in the same frame

**Found by.** The simulation, twice in 6,800 seeds, with no harm.

**Cause.** The memo had the place and the sum of the log's last frame.

**Fix.** It also has a chained sum of all frames of that segment. Disks that parted earlier differ in the segment's random salt. The new form follows the old one in its slot, so memos outlive an upgrade and a downgrade.

**Cost.** Opening the log hashes all of it once more. Rot in the last segment now voids the memos of all the node's services.

**Tests.** `TestAMemoIsRefusedForADiskThatOnlyEndsAlike`, `TestAMemoOutlivesAnUpgrade`.
