# A tombstone that named no history erased one

**How it showed.** Version 1 deleted a service, and the cluster was then restored without one machine. That machine's tombstone erased the restored service.

**Found by.** A review of the known issues at 60fc4d91.

**Cause.** Neither that tombstone nor that restart left a mark, and two empty lists of restarts counted as the same history.

**Fix.** A copy is erased only if the tombstone has an ending for its incarnation, or its own log has the deletion. Otherwise it is quarantined.

**Tests.** `TestATombstoneThatNamesNoHistoryErasesNone`.

**Cost.** A node that missed a deletion by version 1 keeps that copy until `purge`. Two histories from snapshots of that time can still go unnoticed.
