# A full disk refused a delete

**Found by.** An independent review of the fixes to `delete`.

**How it showed.** A service had filled its node's disk. `delete` was refused with "the node's disk is nearly full", and `--force` would have lost acknowledged writes.

**Cause.** A nearly full disk keeps little log, so the archive had a gap and needed a base. Such a disk also ended every snapshot at the next tick.

**Fix.** A snapshot is ended only once a later version has committed. Until then it keeps no replaced block.
A service that still changes its files there must be stopped before its base can finish.

**Test.** `TestAFullDiskEndsOnlyASnapshotThatKeepsReplacedBlocks`.

**Cost.** None is known.
