# Without the catalog, a started service was called stopped

**Found by** an independent test of releases at 60fc4d91.

**Seen:** `start` printed that the service was stopped, and `exec` refused, though it served.

**Cause:** both went by the catalog's record.

**Fix:** both go by what the primary says.

**Cost:** none.

**Test:** `TestThePrimarySaysWhetherACommandsServiceIsStopped`.
