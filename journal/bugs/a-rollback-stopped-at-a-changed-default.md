# A rollback did nothing after a default had changed

**Found by** an independent test of the operator's tools at 60fc4d91.

**Seen:** after an upgrade and a repeated deploy, `rollback` exited 0 and left the bad release running.

**Cause:** it chose its target by the stored specs, which differed by a default, and then parsed the target's text with today's defaults.

**Fix:** it compares what the texts mean today. Without `--to`, it fails if it changes nothing.

**Cost:** none.

**Test:** `TestARollbackPassesOverWhatDiffersOnlyByAnOldDefault`.
