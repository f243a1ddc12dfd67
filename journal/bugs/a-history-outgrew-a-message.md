# A release history outgrew a message between nodes

**Found by** an independent test of releases at 60fc4d91.

**Seen:** after ten releases with 240 KB of XML under `files`, `releases` and `rollback` failed.

**Cause:** the history travelled in one reply of at most 16 MiB. Each release has its spec twice, and JSON takes six bytes for a `<`.

**Fix:** it travels in pages, which must be of one revision.

**Cost:** a new call between nodes, from cluster version 4.

**Test:** `TestALargeHistoryTravelsInPagesOfOneRevision`.
