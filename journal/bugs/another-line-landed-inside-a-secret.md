# `logs` showed a secret when another line landed inside it

**How it showed.** An app's stdout was flushed in the middle of a password. Its stderr, or a notice of Driftwell's, came next, and neither half was masked.

**Found by.** An independent test of releases at 60fc4d91.

**Cause.** All three shared one unfinished line.

**Fix.** Each has its own, and stderr has its own pipe. Processes that share stdout can still cut each other's lines, so a secret's beginning or end is masked by itself from eight bytes up. A shorter piece can then show.

**Tests.** `TestStdoutAndStderrAreKeptApart`, `TestASecretThatAnotherProcessCutsInTwoIsMasked`.

**Cost.** One more pipe and goroutine for each container. Lines of stdout and stderr that are printed within milliseconds may change places. Masking makes three passes over a line.
