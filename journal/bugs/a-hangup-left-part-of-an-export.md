# A hangup left part of an export

**How it showed.** SIGHUP, as from a closed terminal, ended `export` at once, and left a directory that could be taken for a whole export. So did a broken pipe on stderr.

**Found by.** A tester of the operator's tools. The pipe was found by reading.

**Cause.** Only SIGINT and SIGTERM let a command clear up.

**Fix.** SIGHUP does too, for every command but `node` and `catalog`, and except under `nohup`. `export` and `salvage` go on if nobody reads their progress.

**Cost.** None. SIGKILL, a power cut, or a second signal after a second still leaves what was written.

**Tests.** `TestAnExportWhoseUserHasGoneLeavesNothing`.

**Review.** Two siblings showed on real processes, and are fixed. A broken pipe on stderr ended `backup`, and left its hidden temporary file (`TestABackupOutlivesWhoeverReadsItsProgress`).
A hangup ended `nohup driftwell node`, since its first process passed the signal on (`TestAnIsolatedNodeUnderNohupOutlivesAHangup`).

**A second fix.** No signal handler covers SIGKILL or a power cut. An export is now unpacked into `driftwell-partial-export-*` beside its directory, synced, and renamed. That replaces the lock against a second export: the first to finish wins.
A rename cannot replace a mount point, and should not replace the user's current directory, so those are refused. A marker file inside them would have stopped no script. `init` and `files` had the same fault in small, and rename too. `backup` always did.
