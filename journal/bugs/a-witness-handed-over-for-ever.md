# A witness handed over for ever

**How it showed.** In one seed of `TestServiceKeepsItsPromises`, five voters were all up after a power cut. A witness was elected and handed over to a copy, which did not take over. That happened again every four seconds, with no end.

**Found by.** The simulation.

**Cause.** The fix for [entries from the wrong leader](restored-machines-formed-a-second-group.md) makes a member ignore a leader that is two restarts ahead, until a ping brings it the configuration between.
A handover's offer travels behind the last entries, without waiting to hear that they have arrived. So the copy had ignored the entry that the offer needed, and stayed one restart behind for the next try.

**Fix.** The offer waits until the member has acknowledged this leader's restart.

**Cost.** One more round trip for a witness's handover, straight after a whole group has restarted.

**Tests.** `TestAnOfferDoesNotTravelBehindARestartThatIsIgnored`, and the seed, in `TestTheSeedsThatOnceFailed`.

**Review.** An independent review read the other things that a leader takes for heeded. Pings make up for entries and commit notices, an ask for a lease is repeated, and only a member that has answered is left idle.
It found one case that no ping mends: [a leader that is two restarts ahead of its own configuration](a-leader-with-two-restarts-was-never-heeded.md).
