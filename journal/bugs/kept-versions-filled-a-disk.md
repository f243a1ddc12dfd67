# Kept versions filled a disk

**How it showed.** A slow backup of a busy service took a copy's disk to its floor, and writes stayed refused until that node was restarted. While the archive's store was down, a large service's writes were refused for room that only the archive held.

**Found by.** An independent test at 168e7f81.

**Cause.** A backup kept its version for the whole download, whatever that cost. The archive gave its own up at a fixed 384 MiB, though the writes of a state of over 512 MiB stop before that.

**Fix.** Both give way 128 MiB before that service's writes would be refused. A backup or an export does so only once the copy has 32 MiB of replaced blocks on the disk.

**Cost.** Such a backup fails. The last round of a copy still keeps its version without a bound.

**Tests.** `TestASlowExportGivesWayToWrites`, `TestPinsAreWantedBackBeforeWritesAreRefused`.
