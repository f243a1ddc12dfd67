# The last output of a job or a release was from its middle

**Found by** an independent test of releases at 60fc4d91.

**Seen:** after 30,000 lines, neither `jobs` nor a failed `deploy` showed the error that followed. The log kept 7,900 of 20,000 lines.

**Cause:** all lines past 20,000 in a second were dropped. And the log counted 128 bytes more for each line, against 1 MiB between two flushes.

**Fix:** the last 100 lines of a flood are passed on. The log counts what a line takes in a batch, against 2 MiB.

**Cost:** a flood of short lines holds a few more megabytes for half a second. Its middle is still dropped, with a note.

**Test:** `TestTheLastLinesOfAFloodAreKept`, `TestABurstOfShortLinesIsKeptWhole`.

**What remains:** `TestEveryLineOfAFloodIsKept` is an expected failure, and `TestAFloodsGapIsReportedWhereItIs` demands the note. With the cap at 100,000 lines the first passed.
That only moves the limit, and lets each stream cost its node five times as much. To make the app wait instead would slow its requests for the sake of its log.
