# A witness handed over for ever

**How it showed.** In one seed of `TestServiceKeepsItsPromises`, five voters were all up after a power cut. A witness was elected and handed over to a copy, which did not take over. That happened again every four seconds, with no end.

**Cause.** The fix for [entries from the wrong leader](restored-machines-formed-a-second-group.md) makes a member ignore a leader that is two restarts ahead, until a ping brings it the configuration between.
A handover's offer travels behind the last entries, without waiting to hear that they have arrived. So the copy had ignored the entry that the offer needed, and stayed one restart behind for the next try.

**Fix.** The offer waits until the member has acknowledged this leader's restart.

**Cost.** One more round trip for a witness's handover, straight after a whole group has restarted.

**Test.** The seed, in `TestTheSeedsThatOnceFailed`.
