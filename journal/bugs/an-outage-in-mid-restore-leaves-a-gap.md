# An outage of the store during a restore in place leaves a gap (open)

**How it showed.** The store failed during the rehearsal, for a few seconds. The restore succeeded, and said that only the quarantined copies have the end of the replaced state.
`archive check` then failed for a gap.

**Found by.** An independent review of the archive's stamps and of the restore in place, before their release.

**Cause.** A takeover goes on if the old group cannot flush within five seconds, and nothing archives a copy that has been set aside.

**Fix.** None yet. The first flush comes while the service still runs, so its failure could call an unforced restore off.

**Tests.** None yet.
