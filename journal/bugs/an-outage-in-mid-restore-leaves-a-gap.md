# An outage of the store during a restore in place leaves a gap

**How it showed.** The store failed during the rehearsal, for a few seconds. The restore succeeded, and said that only the quarantined copies have the end of the replaced state.
`archive check` then failed for a gap.

**Found by.** An independent review of the archive's stamps and of the restore in place, before their release.

**Cause.** A takeover goes on if the old group cannot flush within five seconds, and nothing archives a copy that has been set aside.

**First fix.** After the rehearsal, and before it decides, an unforced restore gives the archive a minute to catch up, and is called off if it cannot.
So the five seconds need cover only the last moment's writes. An outage that begins after that look still left the gap.

**Attempt.** The last flush was repeated for up to ten minutes. In virtual time, outages of 30 s and of 5 minutes then left no gap, and kept the service stopped for all of that time.
One of an hour cost ten minutes, and still left the gap. That makes a store's outage the service's, to save moments that the quarantined copies have, so it was not kept.

**Fix.** The quarantined copies [are archived later](../stand-ins.md), and `purge` waits for that.

**Cost.** A service whose archive is failing needs `--force` to be restored in place, as it does to be deleted.

**Tests.** `TestARestoreWaitsForASlowStoreAndIsCalledOffByOneThatFails`, `TestAnOutageAsARestoreStopsTheServiceLeavesNoGap`.
