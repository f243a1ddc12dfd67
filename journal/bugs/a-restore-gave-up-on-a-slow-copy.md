# A restore gave up on a copy that was only slow, or waiting its turn

**How it showed.** A backup of 70,000 files could not be restored over links of 1 Mbit/s. Of five restores at once, one
or two failed. Each error blamed the sites.

**Found by.** An independent stress test at 60fc4d91.

**Cause.** The command took a minute without new blocks for a stall. It saw neither the list of files arriving, nor the
wait for a permit or for the node's other copies.

**Fix.** Members report the bytes that have arrived, and that they wait. Both count as progress, as do the bytes of a
copy's first eight attempts after a broken link.

**Tests.** `TestARestoreWaitsForALongListOfFiles`, `TestARestoreWaitsForOtherServicesCopies`.

**Cost.** A command can wait for as long as other services' copies take. It says so.
