# A hangup left part of an export

**How it showed.** SIGHUP, as from a closed terminal, ended `export` at once, and left a directory that could be taken for a whole export. So did a broken pipe on stderr.

**Found by.** A tester of the operator's tools. The pipe was found by reading.

**Cause.** Only SIGINT and SIGTERM let a command clear up.

**Fix.** SIGHUP does too, for every command but `node` and `catalog`, and except under `nohup`. `export` and `salvage` go on if nobody reads their progress.

**Cost.** None. SIGKILL, a power cut, or a second signal after a second still leaves what was written.

**Tests.** `TestAnExportWhoseUserHasGoneLeavesNothing`.

**Review.** Two siblings showed on real processes, and are fixed. A broken pipe on stderr ended `backup`, and left its hidden temporary file (`TestABackupOutlivesWhoeverReadsItsProgress`).
A hangup ended `nohup driftwell node`, since its first process passed the signal on (`TestAnIsolatedNodeUnderNohupOutlivesAHangup`).
