# A secret's block kept a carriage return

**Found by** an independent test of releases at 60fc4d91.

**Seen:** from a file with CRLF, the app got a value that ended in CR.

**Cause:** only the LF of the last line ending was dropped.

**Fix:** all of it is.

**Cost:** none.

**Test:** `TestASecretsBlockLosesItsWholeLastLineEnding`.
