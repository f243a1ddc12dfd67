# A restore overfilled the ledger, and writes were refused

**How it showed.** A service that had never refused a write was restored to before the life of its oldest key. Ten of
the next twelve writes got 503 `full`.

**Found by.** An independent test of the operator's commands at 60fc4d91.

**Cause.** The ledger kept all records of that moment, though they had since expired. The later keys were added as if
they were new, so they too stayed for a whole life.

**Fix.** The restored ledger takes on the later one's age, and forgets what has expired. Each later
table's keys go into a table of the same size and age.

**Tests.** `TestARestoredLedgerNeedsNoMoreRoomAndForgetsNothingEarly`.

**Cost.** A restore no longer revives keys and saved responses that had expired.
