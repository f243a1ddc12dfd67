# Undated writes were left out of a restore

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** After an outage of the store and a failover, `fork --at now` lacked 20 of 25 writes.

**Cause.** The new primary had no times for those cuts, and a plan saw only dated ones.

**Fix.** A new leader dates the state that it takes over. An undated cut refuses the times before that.

**Test.** `TestUndatedCutsAtTheEndAreRestored`.

**Cost.** One point for each election.
